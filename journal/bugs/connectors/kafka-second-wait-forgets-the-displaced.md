# A second `--wait` forgot whom a record had displaced

- **Showed:** `kafka-second-wait-forgets-the-displaced`, found by an independent test of the feeds. The second run exited with 0, though nothing was corrected.
- **Cause:** a conflict that a record has won counted only if it was newer than the run.
- **Fix:** the offset's mark keeps the first run's starting receipt, and later runs count from that. It is committed before any record is sent.
- **Test:** that case.
- **Cost:** one more commit for each assignment. Once the first run's snapshot is retired, an older conflict that one of the records has won may be reported too.
