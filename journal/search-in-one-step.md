# A search in one step

This design was made for 125 times the target's rate of queries. [A lighter one](a-lighter-directory.md) has replaced it.

**The problem.** On eight one-core nodes, 2,000 queries a second cut the catch-up from 1,154 mentions a core-second to 210. A round
trip between two of those nodes costs about 1 ms of CPU, and [the first design](name-search.md) made eleven requests for a search, in four steps:
the very name, similar names, their entities, the profiles. And with one name on a quarter of the corpus, narrowing it by city starved the epochs.

The two sides pull against each other. In the main job 16,000 mentions are filed for every 900 searches, so a microsecond spent on a
mention has to save 18 in a search.

Figures are from `bench/directory/run 3000000`: 32 shards in one process, real segments, the planted truth as the assignment, homes by
name. They are single runs on a five-core AMD EPYC VM that ran two at a time. Counts are exact; CPU times are good to about a quarter. *Before* is the
package `answers` of `615701a^` on the same storage code, but for the middle columns, which ran a little earlier.

## What we built

| table | key | holds |
| --- | --- | --- |
| names | a word, and three letters of another | the name **and its ten largest entities**; at its other places, only the name |
| namesakes | a long list, a tier, an entity | a row for each entity of a name that has more than ten |
| terms | a list of over 2,048, and a value | where on the list to look for that value |
| profiles, cards | the entity | its counts; and, apart from them, what a result shows |
| copies | the surname, and the entity | the card again |

A search asks the shard of each of its words, once. That shard finds the names, knows their entities, and mostly has their cards.

| | before | entities in the index (`1c07ad2`) | and two copies of a card (`4f7e315`) | **one copy; compressed** (`3a8a5ee`) |
| --- | --- | --- | --- | --- |
| a search for a mention's name: steps | 3.8 | 2.0 | 1.3 | **1.5** |
| requests | 11.3 | 5.9 | 3.2 | **3.7** |
| narrowed by city: steps, requests | 4.7, 16.9 | 2.1, 8.3 | 2.1, 8.3 | **2.1, 8.3** |
| disk, bytes a mention | 125 | 144 | 183 | **124** |
| a day's mention: bytes of mail from Describe | 435 | 198 | 327 | **259** |
| bytes in the delta, its own text included | 400 | 450 | 535 | 440 |
| CPU of the three stages, µs | 33 | 39 | 46 | 37 |
| bytes written for a mention of the base, merges included | 602 | 689 | 815 | 658 |

A search makes 32 file reads, not 45, but takes 680 µs of CPU, not 500, because it unpacks them.
On 20 million mentions, before the compression (`f126883`), it took 1.6 steps for 3.7, 4.2 requests for 12.4, and 66 file reads for 97. Its entity was on the
page in 95.4% of searches, for 95.3%. That is still far from the handful of reads that we wanted: each scan under a common word finds rows in most layers.

**Keeping the directory did not become cheaper, which was the other aim.** It is about a tenth dearer, since an entity's tier now lies under
each word of each of its names. Three quarters of the rows' bytes that a day used to rewrite were profiles, which are as they were: the segments now store those as patches, in both designs.

## Quality

| | before | now |
| --- | --- | --- |
| a mention's name: its entity is on the page of ten | 99.00% | 98.99% |
| results on the page | 4.50 | 4.77 |
| with one letter replaced: on the page; missed although it had room | 96.55%, 1.06% | 96.53%, 1.05% |
| narrowed by city, with a tenth of the mentions on one name (`SKEWED`): on the page | 95.50% | 95.35% |
| reconciliation of 2,000 rows, by name alone and with properties: the right entity first | 1,214, 1,460 | 1,213, 1,463 |

The last row is `bench/analysts URL CORPUS reconcile` on 500,000 mentions, with the same model. The further results probably come from a gap that we found on
the way: "Mia Okafor" had not found "M. Okafor", nor had any first name of up to four letters. The small losses come from coarser tiers.

## Why not one request

We looked for it. A search for a name as it is written still has to find the record with a typo, and either word may be the wrong one. So no function of the
query survives every typo, and two shards are the least. Looking for typos only when the very name is unknown, as some search engines do, would hide
just the records that an analyst cannot find otherwise. Linking similar names when they are filed costs a search for each new name: eight times as many as the analysts make.

## Copies of cards: our wrong guess

On paper they broke even, and we set them aside: a card changes with every mention, since it has the size. We built them only to have the figure, took them out
(`0d418a5`), and then read the figure: the paper had overrated the bytes written threefold or more. One copy does nearly as well as two, if it lies under the right word (1.5 million mentions):

| copies under | none | the longest word | **the surname, or a firm's first word** | the first and the last word |
| --- | --- | --- | --- | --- |
| requests | 5.6 | 3.7 | **3.4** | 3.0 |
| bytes a mention, not compressed | 0 | 17 | **17** | 34 |

We weighed these by counts, and have not timed the variants against each other on a cluster.

## Narrowing a hot name

An index by name and value for every name would cost more than it saves, and an entity cannot know whether its name is hot. But the list's own shard has
every entity's digest, so it inverts a list by itself when that grows past 2,048, with rows that are only a key. With 300,000 mentions on the name, narrowing by city went from
20.7 ms in 9 steps to **1.0 ms in 3**. The price falls on one shard: 25 bytes of disk and about 30 µs for each mention of that name. Entities now send only their new values, where they sent
the whole digest to each of their names.

## A word that is too common for one shard

In a slice of the corpus of 3 billion, "construction" has 0.8% of all entries: eight nodes' shares on 1,000 nodes, and an estimated 1.6 GB. The first design had the same flaw. So
for each 512 shards a word has one more part, and a search asks them all: about 21 requests in its first step on 1,000 nodes. That is tested, but has not run on such a cluster.

## Smaller trials

- **Compression**, which lost in the first design, now wins narrowly, because a filter of key prefixes spares most layers. Names went from 71 to 45 bytes in blocks of 1 KB, and to 43 in blocks of 2 KB; a search
  from 450 µs to 710 and 930 (2 million mentions, on a busy machine). We took 1 KB: disks are the tighter limit. Compressing only the bottom layer may be better still.
- **Tiers that double**, in place of growing by half, wrote 25 bytes less for a day's mention and showed slightly smaller entities. Not kept.
- **Scanning by more letters**, with one more look for a swap in the middle of a word, saved perhaps a tenth of a search and lost 0.3% of the results for a misspelt name. Not kept.

The last two were a few changed lines, and were never committed.
