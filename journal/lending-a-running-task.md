# Lending a task that has begun

**The problem.** [Lending](stragglers.md) lent one task in five days on 32 real nodes, and we meant to delete it. But on 500 nodes the long stages of a load lent 100 to 260 of their 2,000 tasks each. What was left of the tail was mostly one task that had begun, and got little of its core. In one stage the median node took 11.5 s, and one task 22.5.

**The most that there is to gain.** We took the workers' logs of 23 long stages of that load. Where a node's slowest task took over twice a usual one, and over twice that node's mean CPU for a task, we let it end 1.3 tasks and 0.4 s after three quarters of the nodes. The stages then take 258 s in place of 301. That is an optimistic estimate, and most of it is in the first and the last of the load's epochs that were traced.

## The change

- An idle node is also lent a task that is running, if it should end it clearly sooner. The lender judges by that thread's CPU so far, so a heavy task is left alone: it would take the borrower as long.
- Both runs go on, and the first result counts. The loser is interrupted. The task's mail is in memory while it runs, so lending it keeps nothing more.
- A borrower that is refused asks again every 0.3 s, while the lender still has a task that it could run.
- The stage that writes segments lends no running task, since it waits by its nature.

## Measured

**The gain is not timed.** A benchmark on eight pinned nodes with a rival on one core after another ran into its time limit, for both builds.
The checker's `starved-tasks-mid-day` gives a worker a rival on its core. In two days, 4 and 3 running tasks were overtaken, and no promise was broken. In simulation a task with a twentieth of its core is overtaken within a second, and one with nine tenths is not lent.

## Not done

A feed's small tasks still run on one node only, and each stage still waits for the acknowledgements of its mail. A simulation of 1,000 nodes says that changing both would bring a feed's p99 from 7 s to 3. It doubles a feed's mail, and only many real machines could show whether it pays.
