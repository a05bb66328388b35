# Drained nodes joined again when a purge asked for them

**Found by** the tester of the operator's tools.

**It showed** by the manual's own steps: four drained nodes of seven were started to clean their disks, took shards and votes, and were wiped. Parts of the record had no copy left.

**Cause.** The flag of a finished drain was deleted with the membership, after `--lost-after`.

**Fix.** It stays until `--undo`, or until a new disk joins under that id.

**Test.** `BookieFaultsTest.aNodeWhoseDrainHasEndedReturnsOutOfService`, and the case of this name.
