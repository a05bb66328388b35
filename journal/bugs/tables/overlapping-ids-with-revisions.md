# A column `revision` hid that the ids of two tables overlap

- **Showed:** `overlapping-ids-with-revisions`, found by a tester of the clients. 1,000 of 2,000 rows were resolved, with exit 0.
- **Cause:** the check compared only rows of one revision, so a stranger passed as a correction.
- **Fix:** an id that is in two tables, and has two names, is refused too. One process now judges as Spark does, whatever the order of the rows. A first fix let names pass that share a word, and its tester showed that "Ltd" is one (`overlapping-ids-of-companies`, `spark-refuses-two-renamings`).
- **Test:** `IdCollisionDetectorTest.strangersAreNoRevisions` and `theOrderOfTheRowsDoesNotMatter`.
- **Cost:** a table that corrects a name needs `--shared-ids`, if it comes in one command with the table that it corrects. So does one that repeats a row which is a conflict within the other. The check keeps twice as many entries.
