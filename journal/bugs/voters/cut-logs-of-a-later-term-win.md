# A voter with a cut log and a later term was elected

**Found by** an independent test of the voters.

**How it showed.** Three nodes were stopped one after the other, so two began a term without the third. One of those two lost its disk, and the other's log was cut, emptied or put back from an older copy. After the start, none of 400 mentions could be read, and the only sound voter had truncated its log.

**Cause.** An election compares terms first, and then logs. The term is in a file of its own, which the damage left alone, so the voter claimed a position that it had never had. A clean prefix of a log passes the check of the tree. The rules of recovery allow for old disks, but this one was half old and half new.

**Fix.** Before a voter begins a term, it notes in `termStart` how far its disk goes. If a start finds less, it takes the term of its last transaction. It is then an ordinary old disk. It keeps its promises.

| rejected, by reasoning | why |
| --- | --- |
| Always take the term of the last transaction | A leader commits its predecessors' transactions without one of its own. Another voter could then be elected without them |
| A snapshot at the start of each term | That file can be lost together with the log, and it makes each election longer |
| Note the tree's last transaction | A leader's tree is at its term's number 0, which no file has. A plain crash would then look like damage |

**Test.** The case `cut-logs-of-a-later-term-win`, and three tests on terms in `FailStopTxnLogTest`.

**Cost.** One more small synced file for each voter and election. A term that an earlier release has begun has no such file, and is trusted until the first election.
