# Short revisions of long mentions needed more disk than was set aside

**How it showed.** `cases/disks/revisions-outgrow-their-room`, written by a developer after reading the code: on a nearly full disk the epochs stopped with "No space left".

**Cause.** A gateway set aside 10 KiB for each ordinary mention. A revision or an erasure writes in proportion to what it *replaces*: we measured 16 KB in one copy for a mention of 27 KB.

**Fix.** A snapshot counts its mentions of 1 KiB or more by size (`LongMentions`). With *n* mentions, erasures and decisions waiting, a gateway also sets aside ten times the bytes of the *n* longest.
Erasures and decisions may use 64 MiB more than mentions, so they are still taken on a disk that refuses those.

**Test.** `IngestEndpointTest.roomIsSetAsideForTheLongMentionsThatShortOnesMayReplace`. The case now fills the disk before it sends the revisions, and sends fewer after a 429.

**Cost.** A gateway cannot tell a new mention from a revision. So a corpus of long mentions gets 429 sooner when its disks are nearly full.
