# Queries got a 503 while ZooKeeper's leader was drained

**Found by** the fault checks of 0.2.0, where every node answered 503 for 3 s.

**Cause.** A register is silent from accepting a new list of voters until it has loaded it, which takes a leader. A leader that removed itself put a change of leader between the two.

**Fix.** It resigns first, which is an ordinary election, and its successor removes it. A voter that has resigned comes back as soon as another leads, since it may be the third disk.

**Tests.** The case `queries-while-the-leader-drains`, which failed only at times before. `VoterChangeFaultsTest.oneOfFourVotersIsDrained` requires the resignation.

**Cost.** Such a drain takes a few seconds more.
