# One hung supervisor stopped the epochs for good

**How it showed.** `cases/clusters/paused-supervisor`: the supervisor beside the active Spark master is stopped, and the distributor is restarted. No driver found a master again.

**Cause.** A master's pages are reached through its supervisor. Children noticed only a supervisor's exit, so the master lived on and kept its post.

**Fix.** The supervisor writes a byte to each child's standard input every 2 s. A child halts after 30 s without one. It counts its own ticks, so a node that was paused as a whole goes on when it wakes.

**Test.** `WatchdogTest.aChildEndsWhenItsSupervisorOrItsDiskHangsAndNotOtherwise`.

**Cost.** A supervisor that is paused alone for over 30 s costs its node a restart of all children.
