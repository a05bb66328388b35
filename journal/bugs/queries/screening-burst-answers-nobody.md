# A burst of lists to screen was refused whole

**Found by** an independent test of bursts and limits.

**How it showed.** 150 analysts each sent 1,000 names. All got a 503, the last after a minute.

**Cause.** Each row was admitted by itself, so one refused row wasted all the work on its list. Reconciliation had the same fault.

**Fix.** `ScoringExecutor.admitList` admits eight long and eight short lists at a time, and refuses the others before any work. The rows of an admitted list wait for their turn, and the memory for its reply is taken first.

**Test.** The case `screening-burst-answers-nobody`.

**Cost.** A ninth long list waits four seconds, and then gets a 503.
