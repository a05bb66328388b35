# A hung shard server was never given up

**How it showed.** `cases/clusters/silent-servers`: with two servers stopped, 13 of 100 mentions could not be read for good. With one, the status showed the full margin.

**Cause.** The supervisor restarted a child only when it exited. The server, unlike the others, holds no session that could expire.

**Fix.** The supervisor pings the server's port, and kills it after 15 pings in a row go unanswered, which takes about 30 s. A new server is given 90 pings for its first answer.
If no server has answered 60 pings, the supervisor reports that in ZooKeeper. The status then warns and counts the missing copies, and the shards move.

**Test.** `ServerCheckTest`.

**Cost.** A ping a second on each node. A server that is paused alone for 30 s is restarted.

## A server that started slowly never started

**How it showed.** In a search for why [a restart on an overloaded machine is slow](../../checks-of-0.1.0.md#the-check-at-52deb5c9). Three nodes were restarted on three cores, with three busy loops on each core and unit tests beside them.
Each supervisor killed its server after 90 s, and then the next one, and none had served after five minutes.

**Cause.** The 90 pings took no account of progress. Each successor was as slow, and took the core from the node's other processes.

**Fix.** Until a server's first answer, up to 600 more pings are forgiven if it has used any CPU time since the last.

**Test.** `ServerCheckTest.aServerThatComputesIsGivenLongerToStartAndOnlyForThat`.

**Cost.** A server that hangs before its first answer, but is not stopped, can last eleven minutes. It is reported after 60 pings as before, so its shards move.

**What is left is a lack of CPU.** After the fix and without the unit tests, the servers took 140 s to start, and no process ended or resigned. The first epoch came after 469 s.
The nodes' children had used 283 s of CPU by then, which at their quarter of three cores takes 377 s. The one fixed wait in the logs was the Spark master's recovery, of 6 s.
In the heavier run before the fix, one master of three also ended, since its start outlasted Spark's 30 s for an answer. It was restarted, and we have left that limit.
That stays a known issue, which `cold-start-under-overload` shows: only faster starts would mend it.
