# A second `--wait` forgot a stranger under an id that had been revised before

- **Showed:** an independent test of the clients. The second run exited with 0, though nothing was corrected. If the stranger's JSON sorted before the outdated body's, so did the first, also with files.
- **Cause:** any higher revision counted as a correction, however old. And of two bodies of an outdated revision, only the one that is listed as a conflict was looked at.
- **Fix:** the service names the revisions that outrank a sender's strangers, and the offset's mark keeps them. The conflict is reported until that revision is replaced. The check also reads the superseded body.
- **Rejected, on paper:** asking the snapshot from before the first run, which may be retired long before anybody corrects the conflict.
- **Test:** `kafka-retry-forgets-a-stranger`, `stranger-hides-behind-a-revision`.
- **Cost:** one more lookup for a topic's records if the service has conflicts. A repeated report gives no example. [Over 200 such revisions](kafka-many-strangers-fail-every-wait.md) and [deleted records](kafka-retention-hides-a-conflict.md) were covered later.
