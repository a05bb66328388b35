# A column `revision` hid that the ids of two tables overlap

- **Showed:** `overlapping-ids-with-revisions`, found by a tester of the clients. 1,000 of 2,000 rows were resolved, with exit 0.
- **Cause:** the check compared only rows of one revision, so a stranger passed as a correction.
- **Fix:** rows of two tables under one id are refused too if their names share no word, also on Spark. Words are compared by 32 bits, so of such pairs about one in eight passes, and one that does not refuses the tables.
- **Test:** `IdCollisionDetectorTest.strangersAreNoRevisions`.
- **Cost:** a table of corrections that replaces a whole name needs `--shared-ids`, if it comes in one command with the table that it corrects. The check keeps twice as many entries.
