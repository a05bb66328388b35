# A hung shard server was never given up

**How it showed.** `cases/silent-servers`: with two servers stopped, 13 of 100 mentions could not be read for good. With one, the status showed the full margin.

**Cause.** The supervisor restarted a child only when it exited. The server, unlike the others, holds no session that could expire.

**Fix.** The supervisor pings the server's port, and kills it after 15 pings in a row go unanswered, which takes about 30 s. A new server is given 90 pings for its first answer.
If no server has answered 60 pings, the supervisor reports that in ZooKeeper. The status then warns and counts the missing copies, and the shards move.

**Test.** `ServerCheckTest`.

**Cost.** A ping a second on each node. A server that is paused alone for 30 s is restarted.
