# A suspended machine kept its leases on the epoch and the tokens

**How it showed.** It was read in the code. A gateway that resumed could answer from an old epoch for 1.5 s (6 s in a large cluster), and accept a revoked token for 5 s.

**Cause.** Both leases were timed by the monotonic clock, which stands still during a suspension.

**Fix.** Their holders use `LeaseClock`, which also counts every forward jump of the wall clock. Those who wait a lease out keep the monotonic clock, so a wrong wall clock can only end a lease early.
If a hypervisor hides the pause from both clocks, nothing on the machine can tell. Only a quorum round for every request would cover that.

**Test.** `LeaseClockTest`. No real machine was suspended. `cases/hidden-suspension` shows what remains.

**Cost.** A lock and a reading of the wall clock for each use of a lease.
