# The test of a refit's trial failed once

**Found by** a run of `EpochResolverTest.aTrialCallsForARefitOnlyIfTheNewMentionsAreUnlikeTheOld`.

**Cause.** It draws a new population each time, and expects a regret above 0.03 if the new mentions are unlike the old. Of 145 seeds, 42 gave 0.029 and 95 gave 0.022; the median was 0.098.
With like mentions none passed 0.0014. On those two seeds the new fit itself differs little: it makes 91 and 65 entities fewer than the old one, where others make about 200 fewer. So the trial judges the two models rightly.

**What failed.** Ten rounds of EM for four gave the same fits.

**Fix.** The test was wrong to demand a refit of every population. The threshold stays: it was [chosen for the load of a base](../../loading-a-base.md), and a lower one would rescore corpora more often.
The test now draws three populations of the same size. With like mentions none may call for a refit, and with unlike ones two must. A trial that misses more than half the time fails this more often than the old test. A right one fails about once in 1,600 runs.

**Test.** `trialsCallForARefitIfTheNewMentionsAreUnlikeTheOld` and `noTrialCallsForARefitIfTheNewMentionsAreLikeTheOld`. The old one failed with `-Dseed=95`.
