# A drain waited for ever for a node that was back in service

**How it showed.** Found by a tester of the operator's tools, reading the code. A draining node that is away past `--lost-after` joins again as a new one, and the command went on waiting for it to empty. So it did after an `--undo`.
And `--undo` of an id that no node has said "is in service", and exited 0.

**Cause.** The command set the flag once, and never looked at it again.

**Fix.** It looks each time, and exits 1 if the node is in service. It does not drain it again unasked, since that may be a replacement with the same id. `--undo` refuses an unknown id.

**Test.** `BookieFaultsTest.aDrainSeesThatItsNodeHasJoinedAgainAndAnUnknownOneIsNotUndone`.

**Cost.** Two reads of ZooKeeper every two seconds of a drain.
