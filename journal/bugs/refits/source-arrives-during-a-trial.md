# A source that arrived while a refit was on trial got none of its own

- **Showed:** `source-arrives-during-a-trial`, found by a tester of the fix of `source-arrives-during-a-refit`. Its recall settled at .86 to .89, and not at .94 to .96.
- **Cause:** `RefitController.applyTrial` dropped the count of unknown mentions, also of those that came after the fit's sample.
- **Fix:** it drops only what was counted when the sample was drawn. So each further refit needs further mentions, and refits still end. Two more ways to the same result were found by reading the code:
  a trial that kept the old model said `settled` without asking whether another was due, and a new model forgot a lesser source that had doubled after its sample.
- **Test:** `RefitControllerTest.onlyWhatCameAfterATrialsSampleCallsForAnother` and `aLesserSourceThatDoublesDuringARefitCallsForAnother`.
- **Cost:** a source that goes on arriving during its own refit's trial can bring one more refit.
