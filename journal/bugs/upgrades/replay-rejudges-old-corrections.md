# A replay judges an earlier version's corrections by today's rule

**Found by** an independent test of the fixes to input.

**How it showed.** `26e3fa91` took five corrections between two backups, each with a new surname and passport. A later version restored a time after them, exited with 0, and served the five old rows. The corrections were listed as conflicts.

**Cause,** by reading. A replay asks `PartyComparison` again, and that has become stricter. The log does not say which rows were taken, or by which rule. A salvage that replays such a log probably does the same.

**Open.** No fix has been tried yet. A replay could take each verdict from the conflicts of the next backup, or refuse a time whose log another rule has judged.

**Test.** `replay-rejudges-old-corrections`, which is expected to fail.
