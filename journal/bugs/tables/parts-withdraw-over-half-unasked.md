# Parts withdrew over half of a source unasked

**Found by** the testers' report on sources.

**It showed** with four parts: they withdrew 240 of 400 mentions, which one client refuses.

**Cause.** The other parts sent at once, and their new ids swelled the count by which the first one judged.

**Fix.** [No part sends before the first has noted its verdict](../../replacing-a-source.md#one-point-for-all-parts).

**Test.** The case of this name.
