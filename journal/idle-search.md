# Searching while nothing arrives

How it yields, and its share of a feed's time, [have changed since](idle-work-yields.md).

**The problem.** At a billion mentions .088 of recall was lost to pieces that the model would join, nearly all of which shared a
blocking key. A day cannot afford to look for them: the key index lists 24 holders of a key, and an entity that does not change never
looks again. But a day takes a minute, and the cluster is then idle. The aim was a loss of .01 after ten idle minutes, at 3 million
mentions on one core: under 200 µs a mention. [What it does](../docs/inference.md#the-idle-search).

All figures are of one run on a 32-core Xeon VM that was busy with other work. Times are CPU times.

## Where to look

| | recall lost to the search | µs a mention |
| --- | --- | --- |
| after `resolve` | .0161 | |
| every entity probes the key index again, as in a refit's review | .0112; twice, .0106 | 14 |
| **a self-join: all holders of a key meet at its shard** | **.0020**; twice, .0015 | 26 |
| the join twice, and then the review | .0014 | 14 more |

That is a million generated mentions, half with one name (`--profile skewed --hot-name-share 0.5 --seed 42`), in a throwaway harness at
`962b518`. The review is `Gather`'s, which a refit still uses.

We had meant the review and the idle search to be one mechanism. But the review asks the same capped index that missed the pair, so
asking again finds little. They stay apart because a review has to happen, and the idle search may be switched off.

The join needs both ends of a pair in one slice, so it is sliced by key and not by entity. Each slice therefore reads all entities. We
feared that this would be the cost. It is 1.5 µs a mention and slice in memory, and a node needs eight or nine slices.

In a block of thousands, an inverted index of the holders' values finds each its four likeliest partners. A city says little in the corpus,
and much among those who share a name. These are scored exactly at the key's shard, and only the pairs that may gain become offers.

## How hard to look

`bench/vast/run` on a cut of a billion, without identifiers, e-mail and phones, at `eb618b8` with each change. One pass:

| | lost | of it, with no shared key | µs |
| --- | --- | --- | --- |
| before the pass | .0454 | .0150 | |
| the index's own keys | .0221 | .0149 | 43 |
| with 8 partners, 12 nats of slack, and the review too | .0209 | .0149 | 63 |
| and coarse keys: the clan, and the four heaviest values by themselves | .0074 | .0022 | 61 |
| those values paired with the given name instead | .0091 | .0039 | 51 |
| by themselves, and an entity's sum sent in place of one part | .0075 | .0019 | 66 |

Reading the misses showed mistyped, changed or dropped family names. The join stores nothing, so it can afford keys that the index has no room for.
The cut hides how crowded a bare value is, so **common values are paired with the given name, and the others stand alone.**

A key that would overload its shard is divided by a min-hash of its holders' values, and then at random. Each sender judges that by its own
count, which is stricter the more shards there are. With the limit of about 1,200 shards the loss was .0073, not .0067.

## What it comes to

At `d2eeef5`, with better keys and attaching in the day's search. `COREF_JAVA_OPTS='-Didle=2' bench/vast/run FOLDER`:

| | lost: settled, then after each pass | precision, recall before | after | µs a pass |
| --- | --- | --- | --- | --- |
| a cut of a billion | .0149, **.0056** | .970, .943 | .967, .951 | 49 |
| one name on a million | .0195, .0056, **.0048** | .964, .792 | .957, .802 | 70 |
| the cut, `-Dwithout=identifier,email,phone,org,associates` | .0316, .0128, .0112, .0107, **.0103** | .941, .845 | .931, .862 | 50 |

**The last misses the aim.** Ten partners and 14 nats of slack reach .0106 and .0094, at 74 µs. That is about what the same time buys in further
passes, and F1 does not rise with it (.8946 against .8951 after two passes), so we left it.

On disk and on one core: 3 million mentions (`generate --profile skewed --seed 45`), `taskset -c N coref serve --threads 1 --idle-search 0`
with four shards and a heap of 3.6 GB, and `coref search-loss` before and after.

| pass | seconds | gain, nats | epochs published |
| --- | --- | --- | --- |
| 1 | 190 | 165,500 | 9 |
| 2 | 160 | 8,800 | 8 |
| 3 | 140 | too little | 0 |

So a pass costs 50 to 65 µs a mention with its writes, and it converged in nine minutes. The loss went from .0159 to **.0066**, and precision and recall from
.958, .938 to .955, .946. The folder stayed between 1.2 and 1.3 GB. On Spark a slice has about eight stages, which would add some 40 s to a pass (extrapolated).

**On 32 real nodes with 105 million mentions it is three times slower than that, and still meets the aim** (`820cea6f`; [the run](earlier-runs-of-the-main-job.md#thirty-two-and-eight-nodes-with-a-bulk-load)). A slice had ten stages and took 78 to 88 s,
so the first pass needs 12 minutes. We had expected four. These figures are of one sample of 39,889 mentions:

| minutes of search | slices done, of 9 | recall lost to the search | precision, recall |
| --- | --- | --- | --- |
| 0 | 0 | .0170 | .9719, .9419 |
| 4 | 2 to 3 | .0114 | .9706, .9471 |
| 9.5 | 6 to 7 | **.0074** | .9692, .9508 |

Over all mentions, the snapshot after the seventh slice has .9713, .9533.

**The price is precision,** .003 to .010 above. A search that finds more of what the model prefers also finds the model's false merges.
F1 rises on the generated corpora and on historical_50k (.9748 to .9775), and falls on fec_committees (.9385 to .9372).

## Where Metropolis-Hastings beats greedy search

Annealing settled entities would change ids for nothing. So the old and new partitions are compared component by component, and only those that gained are kept.

`coref ablate FILE TRUTH --annealing` gives one worker everything, lets it settle, and then spends the same work at each temperature. The score is against greedy moves; F1 is in brackets:

| | greedy | from 1 nat | from 3 | from 8 |
| --- | --- | --- | --- | --- |
| ofac_sanctions | (.8654) | +.13% (.8671) | +.21% (.8680) | +.19% (.8680) |
| historical_50k | (.9761) | +.05% (.9771) | +.04% (.9775) | +.02% (.9765) |
| generated, 100,000, seed 44 | (.9679) | +.06% (.9682) | +.08% (.9683) | not run |
| fec_committees | (.9368) | +.09% (.9364) | +.19% (.9357) | +.25% (.9346) |
| patstat_companies | (.9177) | +.08% (.9189) | +.07% (.9054) | +.08% (.9078) |
| aminer_authors | (.8900) | −.01% (.8910) | 0 (.8869) | 0 (.8876) |
| febrl3 | (1) | 0 | 0 | 0 |

So **it finds a higher score on five sets of seven, when the sampler holds all of an entity's neighbours.** That is a better answer on three, and on two mostly a worse one.

The distributed search keeps little of this, because only entities with something to gain are brought together. With
`--baselines STANDARD,ZERO_TEMPERATURE --idle-passes 3`, temperature changes the final score by +.02% on ofac_sanctions, by −.01% on aminer_authors, and by .005% or less
on the others. F1 is the same or up to .0007 lower. (On 100,000 skewed mentions it was .012 higher at a slightly lower score. Runs on that corpus differ by whether
the giant ends whole or in two, which the model scores almost alike.) In a throwaway trial we also brought together entities that would lose up to 4 nats by merging. That and annealing them gave
a further .01 to .08% of the score on three sets, and F1 within about .002 either way, so it was not kept.

The idle search anneals from 3 nats all the same: it cannot lower the score, and it takes some 5 µs a mention, in time that nobody waits for.
**The recall comes from who meets whom, and not from temperature.**

## Staying out of the way

- **Abandon, or keep slices short?** A slice takes 20 s on a full node, and shorter ones would each read all entities again. So a slice is
  cancelled when mentions arrive, up to the stage that writes. The price: a feed that never pauses for a minute gets no idle search.
- **Progress is not in the snapshot.** Most slices of a last pass publish nothing, and a small corpus may never publish. So it is
  stored beside the epoch pointer, and losing it costs a pass.
- **A failed slice is not a failed epoch.** It must not send mentions to the quarantine, or depose the distributor, for work that nobody asked for.

**What we got wrong.** The thresholds were first shares of the score. Each decision of an analyst adds ten million nats to that, so a few
dozen in effect switched the search off. The outside check found it; they count mentions now.

## Under a feed

**The problem.** Each epoch began the wait of 30 seconds again, so one mention every 15 seconds kept the idle search out for good.

| option | |
| --- | --- |
| try in each gap of the feed | a dense feed has none, and each attempt would be cancelled |
| a slice that is not cancelled, as an epoch of its own | our first plan. It breaks promise 5: what was acknowledged while epoch E was being built has to be in E+1 |
| **a slice as the first pass of an epoch that takes the waiting mentions** | built |
| a slice beside the epochs, on an older snapshot, whose findings a later epoch checks | not built. It would delay no mention, but the workers would have to run two passes at once |

The slice gets a twentieth of the time, and is cut to an eighth of the usual size. Each slice reads all entities, so smaller ones would be hardly shorter. A burst of over 1% of the corpus cancels it, so a day does not wait.

**The price is the feed's tail.** `coref bench --pace 200 --pace-seconds 240` against `serve` with a million mentions, one run each, side by side on an overloaded VM (a load of about 150 on 32 cores):

| from acknowledged to found, s | p50 | p99 |
| --- | --- | --- |
| `--idle-search off` | 1.0 | 11.8 |
| the default, which ran one slice and gained 3,500 nats | 1.2 | 35.8 |

Those times are mostly the machine's, and we have none from an idle one. But a twentieth of a feed's mentions do wait for up to a slice, which grows with the mentions on a core.
