# A killed `--wait` hid a stranger behind a higher revision

- **Showed:** the author of [an earlier fix](kafka-conflict-fails-every-wait.md) listed it as a cost. After the kill, every run exited with 0.
- **Cause:** a committed record counted as one whose conflict had been reported.
- **Fix:** the offset's mark says up to which record a run has reported. It is committed after the message is printed.
- **Test:** `kafka-killed-wait-hides-a-stranger`.
- **Cost:** one more commit in a run that fails. A conflict that an earlier release has reported may be reported once more.
