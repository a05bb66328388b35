# Where the search's time went

[What a day's mention costs the search](newcomers.md) and [the cost of a score](the-cost-of-a-score.md) go on from here, and have newer figures.

All figures: a 32-core Xeon VM at 2.3 GHz, shared with other work (load 20 to 130), so they are CPU
times and good to about a quarter. Counts are exact. Profiles are from Java Flight Recorder.

## Scoring edges, not sampling

We expected the sampler to dominate. In the first profile of a million mentions (`73249be`) it had
28% of the samples, and **scoring edges had 52%**. Of 344,000 offers on 200,000 mentions, 90% gained
nothing, by a median of 27 nats. The yield fell steeply with a candidate's votes:

| votes, against the best candidate's | 1 | 1/2 | 1/4 | 1/8 | 1/16 |
| --- | --- | --- | --- | --- | --- |
| offers that became edges | 14% | 6% | 4% | 2% | 1% |

A day was worse: 650 µs a mention (60,000 on 2 million), against 195 from scratch. Each offer added
up its host's mentions again, and each arrival made its host look for splits. Both cost the host's
size, and arrivals favour large hosts.

| change | commit | effect |
| --- | --- | --- |
| An entity probes only the keys that are new to it, unless it lost parts or grew by half; weak candidates are dropped | `8239742` | offers a mention from scratch 1.72 to 1.40, for 0.07% of the score |
| The row holds the entity's sum, and an offer carries only that; parts are unpacked on demand | `b66cff5` | with the next two, a day 650 to 190 µs a mention (then 30,000 on a million, so it flatters a little) |
| An old entity is tried for splits only if contradictions rose, it shrank, or its size passed a power of two | the same | splits 20% to 8% of a far smaller total |
| After its first round an entity probes only rare keys | the same | the second round's offers for each new mention 2.4 to 0.9 |

The stored sum costs disk, for entities of four mentions or more. A giant is not stored twice: its
largest sub-entity is the sum less the others.

## We had pruned too much

With those savings the rounds ended 0.003 of F1 below one worker that owned everything. We bought
most of it back, one constant at a time (`c590914`):

| | historical_50k: F1, offers a mention | ordinary, 400,000 |
| --- | --- | --- |
| 5 candidates | .9675, 1.50 | .9485, 1.15 |
| 10 candidates | .9690, 1.97 | .9489, 1.52 |
| 5, none dropped as weak | .9677, 1.78 | .9487, 1.34 |
| 5, larger candidates first | .9673, 1.49 | .9484, 1.15 |
| 5, rounds until the gain is 40 times smaller | .9676, 1.50 | .9485, 1.15 |
| **10, rare up to 8 holders, sub-entities tried more often** | **.9694, 2.17** | **.9497, 1.61** |
| the same, with blocks of 48 instead of 24 | .9695, 2.21 | .9497, 1.65 |
| every limit loosened | .9700, 3.53 | .9501, 2.39 |

We had guessed that large candidates should go first, and that more rounds would help. Neither did.

Then the model gained keys, offers rose to 3.5 a mention, and `resolve` was no cheaper than Splink.
We gave a little back (`c02689e`): 8 candidates, sub-entities tried for the best two, and one anchor
for a split. That saves about a seventh of the search's time, for 0.001 of F1 on historical_50k. Four
candidates inside a worker, in place of six, saved a twentieth and cost aminer_authors 0.004: not taken.

That left ten days of the text profile 0.018 of F1 below resolving from scratch with the same model,
where the days join or split old entities. An edge had tried only the holders of the rarest shared
key, and an address that father and son both hold is as rare as the phone that tells them apart.
Trying up to three sets of holders (`27910a9`) left 0.013, for 3% more time.

## The collector and the compiler

In a 2 GiB heap, `resolve` on a million mentions took 255 CPU-seconds, of which the profile saw 150,
with 20 full collections. Each row was an array of its own. Packed into chunks (`745f47e`), the
collector takes 5 seconds.

Then the JIT compiler was the largest single item. Four runs at the same time, `-XX:+CITime`:

| | compiling | all CPU |
| --- | --- | --- |
| defaults | 34 s | 128 s |
| **`-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`** | 18 s | 113 s |
| half of those, and no unrolling | 14 s | 112 s |
