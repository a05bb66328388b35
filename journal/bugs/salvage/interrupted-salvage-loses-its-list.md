# The list of an interrupted salvage was replaced unread

- **Showed:** `interrupted-salvage-loses-its-list`, found by the tester of [the fix before](second-salvage-hides-the-first.md). The command was interrupted, its salvage gave up 2,591 mentions, more damage was listed, and the next command named no loss.
- **Cause:** the service keeps only the last list, and a new command took it for read.
- **Fix:** the command says that there was an earlier salvage, and saves its list in a file before it consents. That stays out of the output, since its mentions may have been sent again long ago. If it cannot be fetched, the command says so and goes on. If the service gives it and it cannot be saved, the command exits 1 before it consents: two more testers found that it went on with a missing folder (`unsaved-list-is-replaced`), and with a full one.
- **Test:** `SalvageCommandTest`.
- **Cost:** a temporary file is left, and a list that is lost holds up the salvage for 30 s.
- **Limits:** a list that the service fails to give for 30 s counts as lost.
