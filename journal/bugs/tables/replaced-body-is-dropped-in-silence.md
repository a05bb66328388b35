# A body that had been replaced was dropped in silence

- **Found by:** a tester of the fixes to admission.
- **Showed:** a list had an id with one address, lacked it, had it with another, and then with the first again. The last load exited with 0, and was neither served nor a conflict.
- **Cause:** [the new rule](../../presence.md) files a withheld body as replaced, and any repeat of such a body passed for a late retry.
- **Fix:** a body whose number is above the id's is no retry, and is ranked anew.
- **Test:** `AllHistoriesTest`.
