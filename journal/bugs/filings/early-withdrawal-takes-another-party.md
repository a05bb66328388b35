# A withdrawal that came before its filing took another party

- **Found by:** the testers' report on the core.
- **Showed:** `DOC#2` was withdrawn an epoch before the filing came. The first party was never served, and the second was served as `DOC#4`.
- **Cause:** A number without a body passed for an erasure of an earlier version, which took the first party that matched nobody.
- **Fix:** That rule is gone. A number with neither a body nor an erasure goes to the party in its place.
- **Test:** `early-withdrawal-takes-another-party`.
