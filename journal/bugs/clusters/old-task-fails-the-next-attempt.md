# A failed attempt's task failed the next attempt too

**Found by** the fault checks of 0.2.0, with a planted bug that exhausts the heap.

**Cause.** The end of an attempt only interrupts its tasks. One that ran on killed its worker during the next attempt.

**Fix.** A worker joins a view once the tasks of ended attempts have stopped, or after 15 s.

**Test.** `ResidentFaultsTest.noTaskOfTheNextAttemptRunsBesideOneOfAnEndedAttempt`. **Cost.** An attempt can begin up to 15 s later.

**Still open.** Each step of the search for such a mention restarts a worker, so it takes minutes: the case `mentions-exhaust-the-workers`. It took 68, 89 and 101 s on a busy machine, and over 120 s in a run without the class-data archive.
That run had about 7 s for each step, and a search has up to 18. These ways out were weighed, and none was built:

- A worker that outlives the lack of memory saves only its restart, about half of a step. And the error may strike any of its threads, such as the one that holds the mail.
- Fewer steps bring the epoch sooner, but leave a large share of sound mentions in quarantine.
- A note of the mention at hand, which outlasts the worker, helps only in the stages that go by mention. The memory that has really run out went to entities.

**A later attempt** cut the deaths of workers, and did not end them. A sound pass took about 0.3 s, and one that ended a worker 3 s. So a share that runs out of memory is now divided by eight, and not by two, and its failure counts as three.
Two such mentions among 2,000 then cost under 10 failures, where they cost 19, with as few sound mentions in quarantine (`twoMentionsThatExhaustTheHeapAreNarrowedDownAtTheCostOfFewWorkers`).
The case went from 72 s to 52 s, in one run each at a load of about 40. The search has about a third more passes.

**Where the rest goes.** At a load of over 100 the epoch took 64 s. The first 23 s were three attempts at the whole epoch, and the next 38 s a search with six failing passes. Searching after the first failure would save about 15 s. That was not tried, since one worker that is short of memory for another reason would then start a search.
