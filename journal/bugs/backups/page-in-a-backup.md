# A proxy's maintenance page was saved as part of a backup

- **Showed:** `page-in-a-backup`, found by a tester of the fixes of the clients. It replaced the good backup, and `export` and `verify` exited 0.
- **Cause:** a download took any 200.
- **Fix:** a snapshot's stream has to have the header `Coref-Epoch`, and an answer in JSON has to be an object.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** a proxy has to pass that header on.
