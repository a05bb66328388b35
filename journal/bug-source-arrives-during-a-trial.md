# A source that arrives while a refit is on trial gets none of its own

- **Showed:** `source-arrives-during-a-trial`, found by a tester of the fix of `source-arrives-during-a-refit`. Its recall settles at .86 to .89, and not at .94 to .96.
- **Cause:** `RefitController.applyTrial` drops the count of unknown mentions, also of those that came after the fit's sample.
- **Test:** the case, expected to fail in `cases/ci.txt`.

It is open, and no code has been tried. One to try: keep what was counted after the sample. The rest has to go, since that is what ends a chain of refits.
