# A numbered table was refused after one of its names had been corrected

- **Showed:** `same-file-after-a-correction`, found by a tester of an earlier fix of that check. The advice would have stored every row twice.
- **Cause:** a row of another revision had to have the same name.
- **Fix:** a row below the stored revision displaces nothing, so it passes if another row shows that this is the same file.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** a file of which every name has been corrected needs `--shared-ids`.
