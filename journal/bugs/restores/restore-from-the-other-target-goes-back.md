# A restore from a second target used the epochs of the first again

- **Found by:** an independent test of the backups.
- **Showed:** The first restore served epoch 100,842, and the second 100,243.
- **Cause:** A restore was noted only in its own target.
- **Fix:** A catalog names the service's other targets, and a restore reads their notes too. Writing to them would change targets that nobody has named.
- **Test:** The case.
- **Cost:** A restore waits up to five seconds for a target that hangs. One that is out of reach tells nothing, so `--above` is needed then.
