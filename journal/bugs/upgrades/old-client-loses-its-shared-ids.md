# `--shared-ids` of an old client has no effect on the service

- **Showed:** an independent test of upgrades. The command of 0.2.0 sent 100 strangers with that option, and all became listed conflicts.
- **Cause:** in 0.2.0 the option only skipped the sample. Its requests look like those of any load without one.
- **Fix:** an upgrade step. Leaving every load without a sample unguarded would let programs replace strangers unasked.
- **Test:** none.
- **Cost:** such clients have to be upgraded with the service.
