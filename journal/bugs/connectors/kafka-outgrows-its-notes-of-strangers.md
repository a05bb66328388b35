# Over 40,000 corrected strangers fail every `--wait`

- **Found by** the author of [the fix for 200](kafka-many-strangers-fail-every-wait.md), who listed it as a cost.
- **Shows:** one run reports 40,001 strangers under revised ids. The ids are revised again over HTTP, and the next run still exits with 1. Nothing is lost or hidden. `--until-end` accepts the records.
- **Cause:** a run has to remember which revision kept each stranger out. An offset has room for the keys of 200 pages of 200, and the service's notes, which are one znode, for about as many pages.
- **Why no bounded note can do:** the next run asks whether any of N revisions is still in use. That is a test of two sets for a common member, which takes room in proportion to N.
- **Rejected, on paper:** a sample of 40,000 exits with 0 while a stranger outside it is uncorrected. A checksum shows that some were corrected, and not that all were. More znodes only move the limit, and let any feed fill the voters' memory.
- **What would fix it:** each conflict keeps the revision that it first lost to. That changes the record's format and the exports, and was not tried.
- **Test:** `kafka-outgrows-its-notes-of-strangers`.
- **Mended later,** by [listing strangers across revisions](../../strangers-across-revisions.md).
