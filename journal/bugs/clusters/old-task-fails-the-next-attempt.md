# A failed attempt's task failed the next attempt too

**Found by** the fault checks of 0.2.0, with a planted bug that exhausts the heap.

**Cause.** The end of an attempt only interrupts its tasks. One that ran on killed its worker during the next attempt.

**Fix.** A worker joins a view once the tasks of ended attempts have stopped, or after 15 s.

**Test.** `ResidentFaultsTest.noTaskOfTheNextAttemptRunsBesideOneOfAnEndedAttempt`. **Cost.** An attempt can begin up to 15 s later.

**Still open.** Each step of the search for such a mention restarts a worker, so it takes minutes: the case `mentions-exhaust-the-workers`.
