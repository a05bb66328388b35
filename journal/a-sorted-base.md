# Loading a base sorted by name

**The problem.** A first load cost almost six times the CPU of `resolve` (R). Each epoch was a random share of the corpus, so it found, read and rewrote entities of earlier epochs.
And the first model had seen a fifteenth, so [the load ended in a refit](loading-a-base.md#why-the-refit-is-back). The [bulk load](bulk-load.md) avoided both by acknowledging everything first,
and was [removed](bugs/refits/bulk-load-holds-epochs.md) because it published no epoch meanwhile and reserved too little disk.

**What we built.** `coref ingest --base` does before the first request what the bulk load did after the last. Each client samples its files and sorts them by a hash of the name on its own disk.
It uploads a *survey*: its share of the training sample, the same for each source that it finds, and its counts of words. The distributor merges the surveys and fits the first model to them.
The mentions then come as ordinary requests, under the ordinary backlog and disk reserve, and every epoch is published.

## Choices

None of the options that lost was built, except where a figure is given.

| question | chosen | not chosen |
| --- | --- | --- |
| Who fits? | The distributor, from samples | A client, which uploads the model. One client would have to gather all samples, and the load would wait for that client |
| Who may? | An admin. Nothing shows that a sample is true of the mentions that follow | Any feed, with a trial of the model at the end. The trial scans all text, and the epochs before it would be published under the planted model |
| How does an epoch know that it is of a base? | From its data: nine entries of the cut are read, most are in order, and the model is fitted to more mentions than are stored | A state that clients open and close. A dead client would leave it open, and then later days would not attach first or notice a surge |
| A part that never comes | The others wait for a while, and the counts are scaled up from the parts that are there | Waiting for all |
| Several sources | Each client splits its own part. The distributor gives each such sample, type by type, to the source that most of it belongs to | A second round with the service's classifier, which needs a step of the distributor outside any epoch |
| Resuming | Sending the part again from its start | A file of acknowledged requests. It would be wrong after a salvage, or against another service, and then mentions would be missing in silence |
| A hot name | One with over 20,000 mentions is spread over the whole load | Keeping it together, which gives whole epochs to one name |
| Prolific entities | Listed in place when one outgrows its row | A refit, as on a day. In the middle of a base that would fit to some names only |

A survey that cannot be read fails two attempts, and the third goes without it. The load is then an ordinary one.

For the test of [surges](values-that-turn-common.md), each epoch of a base counts as the whole base, since it brings all mentions of its names at once.

The gateways' partitions by name, the passes by name and the sampling of unread mentions are deleted. A very large cut, which only an old log can hold, is now taken in stretches of its streams.

## What it gains

CPU seconds of the service and the client, and B-cubed F1. All are from `coref generate` and `coref serve --shards 4 --threads 4 --idle-search off`, **one run each**, on a 32-core VM at a load of 100 to 200.
That load inflates all CPU times, so only ratios within a row mean much. Old is `66293c16`.

| mentions, seed, `--backlog` | `resolve` | old load | sorted load | F1: `resolve`, old, sorted |
| --- | --- | --- | --- | --- |
| 1 million, 511, 25,000; side by side | 79 (old) | 305 + 14 = 4.0 R | 164 + 29 = **2.5 R** | .9654, .9651, .9654 |
| 2 million, 512, 50,000; the sorted load ran later, on other cores | 136 (old) | 600 + 22 = 4.6 R | 296 + 48 = **2.5 R** | .9647, .9645, .9646 |
| 2 million, 501, 50,000; the service alone | 121 (old) | | 252 = 2.1 R | .9647, , .9645 |
| 1 million `skewed`, 502, 50,000; the service alone | 77 | | 129 = 1.7 R | .9599, , .9600 |
| 1 million `mixed`, 503, 50,000; the service alone | 91 | | 137 = 1.5 R | .9559, , .9559 |

**F1 is that of `resolve`, and none of these runs had a refit. The aim of 1.7 R, with the client, is missed.** What the early fit and the order gain each by itself was not measured.

**A wrong turn.** For a while an entry counted as sorted only if it had twelve distinct names, so that a day of one name could not pass for a base. With seed 512 one name fills half the entries of an early request, which we take to have arrived first.
The survey was ignored, and the load ended in a refit: 576 + 47 s for 2 million, against 600 + 22 for the old load. An entry of 100 mentions in order now counts too.

**The client.** We expected 13 µs a mention, as in a prototype that sorted in memory. The first version took 46: it read the files twice, parsed each name four times, and its heap grew to 12 GB under the default collector.
The batch commands' collector and runs of 64 MB brought that to 32. One reading, with one parse of each name, brought it to 21, of which 3.5 are the JIT compiler. A part with several sources or a hot name is sorted a second time.

**What is left** is flat, and is the cost of any epoch. In µs a mention, of 136 in one profiled run: summarizing 17, the query index 25, scoring candidates 14, first clustering 11, compiling 11, the gateway 7, sampling 7, blocking 9,
the fit 4, and writing segments and the rest 31. `resolve` has no gateway, segments or query index, which are together about one R.

## Faults and hard inputs

- Three nodes and three clients loaded 600,000 mentions of the profile `mixed`. One client and one node were killed after 167,000, and started again. All 13 epochs had the first model, and `coref verify` passed.
- Two banks of 6,000 filings with 32 new customers each, and 3,000 companies with one identifier, among 30,000 other mentions in a heap of 256 MiB: each bank was one entity, the 3,000 stayed apart, and no refit ran.
- One name on 2 million of 2.5 million mentions (`--profile skewed --giant-share 0 --hot-name-share 0.8`): the last epochs were no slower than the first. F1 was .8591 for 218 µs a mention, and `resolve` has .8579 for 85.
- One part of an announced 1,000, on three nodes and with a client's heap of 256 MiB: the client went on after 30 s, and the service settled.

**Not tried:** more than three clients at once. For 1,000 parts we estimate 0.3 MB of sample each through the distributor, and a few MB of word counts each, which the shards add up.

## On 24 nodes the load got slower

[The comparison on an idle machine](../docs/results.md#24-nodes-on-one-machine) contradicts the gain in one process. A base of 2.4 million took 151 s on Spark, where the last release took 93 s, with a third more CPU and three epochs for two.
On resident workers it took 106 s; with the ordinary load it had taken 75 to 96 s ([on another seed](resident-workers.md#what-it-gains)).
[A later entry](clients-in-step.md) has the profile. The suspects were: one client surveys and sorts while all nodes wait; each epoch of the load pays for all its stages on cold workers; and a load that has silently become an ordinary one (`fitted_to` in `GET /v1/base` would show that).
Some work may also have moved here from the first day, which fell from 59 to 23 s. Load and days together take 6% longer on Spark, and 29% less on resident workers.
