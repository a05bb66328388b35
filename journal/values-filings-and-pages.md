# Values, filings and pages on one kind of list

## The problem

An analyst could ask only for a name. A phone number got a 400, `doc` had no index, and a search for a common name stopped at 100 results, with no total.
Whatever mended that could add no stage to a day, at most 5% to its CPU, and at most 8% to the disk.

## The design

The name index's list, with a head row, a tail and ranks, became `PostingList`. It now also leads from a value to entities, and from a filing to handles.
Both are fed by the messages of `EmitIndexDeltasStage`. The lowest bit of a value's term says whether it is indexed, so a mention is read and hashed no more often than before,
and a very large entity's values are added up before they are sent.

All lists are read in one order: the most mentions first, then by a hash of the member. A cursor is a place in that order, so a deep page costs what the first does.
An entity with two matching names would come twice, so a later page asks the earlier lists which of its candidates they have.

Links, profiles and timelines are worked out on request from a sample. Nothing is stored for them.

| other option | why it was not built |
| --- | --- |
| An offset, with the search run again | Ties were broken by how much had been read, so pages would overlap. And the last of a million holders would cost a million reads |
| Tell a value's shard only when an entity gains or loses the value | Fewer writes, but only the entity's home knows that, one exchange later. And without counts, an address's main holder would not come first |
| An index of terms for crowded values, as names have | Each value's message would carry all the mention's terms. Instead the rarest value is looked up, and a page ends after 2,048 rejections |
| A filing's list without a limit | A feed that gives all its rows one `doc` would send them all to one shard. Each shard now sends its share of two million, and the list is marked as incomplete |

## What it costs

`coref serve` on three cores of a busy machine, 300,000 generated mentions, then days of 20,000. Old and new ran in turn. CPU is that of days 2 to 6, without the compiler's threads. Bytes are those of all segments written.

| corpus | CPU, old and new | bytes of the base | bytes of five days |
| --- | --- | --- | --- |
| ordinary, seed 11 | 20.9 s, 21.5 s | +5.0% | +7.4% |
| skewed, seed 12 | 18.9 s, 17.8 s | +7.9% | +7.1% |
| ordinary, seed 13, under a profiler | 31.6 s, 29.4 s | +5.2% | +7.4% |

The noise of CPU time is larger than the change. In the profile, the query index's share of about 1,300 samples rose from 14.6% to 16.7%. The values took 0.6% and the filings 0.5%, not counting their segments.

## How fast it answers

The same machine, one client, no cached answers. 850,000 mentions: 19,911 entities have one name, the largest entity has 69,984 mentions, and 150,000 companies share an address and a filing.

| by HTTP, in ms | usual: p50, p99 | the hot or largest: p50, p99 |
| --- | --- | --- |
| a value | 0.6, 2.2 | 0.5, 4.2; narrowed by a city that none has, 9.7, 23 |
| a name, with similar ones | 2.2, 9.5 | 1.0, 2.3; a second page of 100, 3.0, 7.5; narrowed, 10, 21 |
| a filing | 0.9, 1.6 | 1.9, 4.1 |
| links | 2.0, 7.7 | 10, 19; in the huge filing, 24, 29 |
| a profile | 1.5, 7.3 | 20, 27; its timeline, 13, 18 |

Python adds about a millisecond. `coref search` takes 1.2 s in all.
Of 200 values in another spelling, all phones and identifiers had their entity among the first 100 results, and 198 addresses. The other two addresses have over 100 holders.
With a million companies at one address and in one filing, the p99 was 4.0 ms for the value, 3.7 ms for the filing, and 26 ms for links.

## Together with the logs of changes

One run of `coref serve` on a skewed million, with seven days of 30,000 mentions, on a busy machine.

- **Stages.** These lists and [the logs](the-log-of-changed-mentions.md) have none of their own: each of their steps is joined to a stage that ran anyway.
- **CPU.** Of 2,167 samples in five days, the values had 1.0%, the filings 0.2%, the two logs 0.4%, and all posting lists 0.8%. That leaves out the writing and merging of their segments. Confidences, tuning and bindings had no sample.
- **Disk.** The values take 13.4 bytes a mention, the filings 17.2 and the logs 3.8, beside 423 for all else: 8.1% more. With 30 days in the logs it would be about 10%.

A mention of the second day cost 237 µs of CPU there, and 180 µs in a day of 600,000 on a base of 20 million.
