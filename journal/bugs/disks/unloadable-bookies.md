# Two unloadable bookies of four, or one of three, never started again

**How it showed.** Found by reading. The documents told the operator of three nodes to empty the folder.

**Cause.** A bookie reset itself only when no ledger named it, and that takes three other bookies.

**Fix.** It [sets aside what it cannot load](rotten-journal.md) as soon as one whole copy of everything is elsewhere.
If that happens again before it is refilled, the newer journal is kept too, unless the bookie never started with it. It used to be deleted (found by reading, too).

**Test.** `BookieFaultsTest.twoBookiesThatCannotLoadTheirFilesAreRefilled`, and `UnloadableFilesTest`.

**Cost.** None beyond that fix's.
