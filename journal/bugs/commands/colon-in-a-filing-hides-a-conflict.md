# A colon in a filing's id hid a conflict

- **Showed:** `colon-in-a-filing-hides-a-conflict`, found by an independent test of receipts. A second `--wait` exited with 0, though `2024:17` had lost to `2023:17`.
- **Cause:** a fingerprint left out all of `doc` up to its last colon, as if that were a source.
- **Fix:** it leaves out only what the id has too.
- **Test:** that case.
- **Cost:** none.
