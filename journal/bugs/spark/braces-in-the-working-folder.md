# On Spark, a glob in the folder `run{1}` read the files of `run1`

- **Showed:** `braces-in-the-working-folder`, found by a tester of the fixes of the commands. The job exited 0.
- **Cause:** braces were expanded after the working folder was put in front.
- **Fix:** they are expanded first.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** none.
