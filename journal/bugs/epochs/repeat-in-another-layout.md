# A repeat with its nested keys in another order was a conflict

**Cause.** A field of the sender's own is stored as it was written, and bodies were compared as bytes.

**Fix.** Bodies whose bytes differ are compared once more, with sorted keys and one form for each number: against the winner, the old revisions and the conflicts. The stored layout stays.

**Test.** `EpochBuilderTest.aRepeatInAnotherLayoutChangesNothingWhetherItsBodyWonOrLost`.

**Cost.** A revision or a conflict is decoded a few more times. Conflicts of this kind that were stored before stay listed.
