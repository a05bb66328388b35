# With two silent nodes, a command gave up before it had tried the others

- **Showed:** `two-silent-urls`, found by a tester of the clients. `ingest` and `search` exited 1 on a sound cluster.
- **Cause:** the time was judged after each failure.
- **Fix:** a request tries every URL before it gives up, as in the Python client.
- **Test:** `ClientTest.everyUrlHasATryHoweverLongTheOthersTook`.
- **Cost:** if all are silent, giving up takes 20 s for each.
