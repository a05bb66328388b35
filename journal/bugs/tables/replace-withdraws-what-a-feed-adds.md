# A replacement withdrew what others added while it read

**Found by** the testers' report on sources.

**It showed** with a list from a pipe: 10 of 10 mentions that two other senders had added meanwhile were withdrawn, with exit 0.

**Cause.** The source was listed only after all files had been read.

**Fix.** [The command fixes its snapshot as it begins](../../replacing-a-source.md#one-point-for-all-parts).

**Test.** The case of this name.
