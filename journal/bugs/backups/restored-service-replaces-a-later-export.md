# A restored service replaced a later export

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore from an older backup, a timer's `export` replaced the only copy of 1,000 later mentions.

**Cause.** The guard compared epoch numbers, and a restore skips ahead.

**Fix.** A snapshot names its `gap`: the epochs that may have held more than it does, because of a restore or a salvage. An export from within the gap is not replaced. Comparing the counts of mentions would fail as soon as a feed has refilled the service.

**Test.** `restored-service-replaces-a-later-export`.

**Cost.** After a salvage, an export needs a new folder once.
