# The fix of `repeat-of-a-replaced-conflict` ranked whole numbers anew

- **Showed:** `third-body-after-an-upgrade`, found by a tester of the fixes of the clients. Of three bodies, two of them from before the upgrade, one won that sorts first under neither version.
- **Cause:** without its layout, 100 was `1E+2`.
- **Fix:** whole numbers stay as they are written. Bodies that version 0.1 took with unsorted keys or padded numbers keep the winner that it chose until one that sorts before it comes.
- **Test:** `MentionJsonTest.aWholeNumberKeepsItsDigitsWithoutALayout`.
- **Cost:** none.
