# A flipped length in its journal kept a bookie down for good

**How it showed.** The bookie ran out of memory at every start.

**Cause.** The replay allocates the damaged length, and the process ended before the reset that an exception would have led to.

**Fix.** Failed starts are counted on the disk (`UnloadableFiles`). After three, and once each of its ledgers is on another bookie that is up and whole, the journal and the indexes are set aside. The segments and entry logs stay, and the indexes are made from them. What was set aside goes when the bookie is whole, and a purge waits for that.
Only starts that fail by themselves count, as the supervisor tells from the exit code. At first three kills in mid-start also took a sound journal out of use, though a kill must make no disk stale.

**Test.** `BookieFaultsTest.twoBookiesThatCannotLoadTheirFilesAreRefilled`, `aBookieThatIsKilledInEachStartKeepsItsJournal`.

**Cost.** One synced write at each start. An unloadable bookie is away for three starts, some 15 s.
