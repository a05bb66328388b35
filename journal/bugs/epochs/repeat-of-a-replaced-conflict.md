# A conflict's winner depended on the layout in which it came first

- **Showed:** `repeat-of-a-replaced-conflict`, found by a tester of the core. Two orders kept different bodies, and a repeat added a conflict.
- **Cause:** bodies were ranked as they were laid out, and those of an old revision in one request were compared only with each other.
- **Fix:** they are ranked in one layout, and every body of an old revision is compared with the stored one.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** none.
