# Sources in answers

## The problem

A screening of 5,000 rows against a million mentions and the OFAC list gave 24,767 candidates, of which 68 were on the list, and no column said which. No request could list the sources or name one.

## The filter

A source is one more *term* of its mentions, as a city is. So an entity's profile counts it, the term index of a crowded name has it, and a filter is one more condition of a narrowed search. Nothing new is read for a query without a filter: the counts come with the profile.

Terms are hashes, so the profile also keeps up to 32 names. Sources are not registered, and ids such as `FILING:3` make one for each filing. The filter is exact for any number.

A filter that names a source without mentions is refused, since a typo would clear every row of a screening. That costs a filtered request one look-up for each source, and a search makes it beside its first step.

## Screening

Screening took the 12 nearest names under each anchor, and the 20 best of all. Filtering those would miss a listed alias behind 20 better names of other sources.

| option | |
| --- | --- |
| A name index for each source | Exact at any size, but it doubles the writes of the name index for every mention that has a source |
| The same for small sources only | A sender cannot know a source's size, and an erasure has to know whether its name was indexed |
| **Take every name that the anchors' scans read, and go down them with the search's merge until enough entities pass** | Chosen. Only filtered requests pay |

The first two were weighed on paper. `bench/sources` keeps back one name of each of 1,000 OFAC entities, and screens those names without attributes. The first of two runs, on 4 cores of a busy machine; the second found 866, 850 and 859:

| against | found among five | the service's CPU for 1,000 aliases | for 1,000 generated customers |
| --- | --- | --- | --- |
| the list alone | 869 | 6.5 s | |
| the list and a million, no filter | 851 | 6.9 s | 6.4 s |
| the same with `--in ofac` | 859 | 8.5 s | 14.3 s |

A row that has no match goes through all its names, which is why customers cost twice as much. Searches with similar names took a median of 5.0 ms without a filter, 5.1 within the million, and 3.8 within the list.

**What stands in the way:** a scan under an anchor reads 256 rows for each range, whatever their source. So the ten that the filter still loses will grow with the corpus, and among billions a small list needs an index of its own. That was not measured.

## What a day pays

`bench/directory/run 300000` on 8 shards, with and without one of five sources of nine letters in each id:

| for each mention of a day | without | with |
| --- | --- | --- |
| the index's mail | 384 B | 403 B |
| the index's bytes written | 501 B | 522 B |
| the index on disk | 195 B | 205 B |
| the index's CPU, in two runs | 102, 98 µs | 84, 102 µs |

So the index grows by 5%. It is about a quarter of a day's CPU, which makes an estimated 1.2%. Timing could not confirm that. On an idle machine, `coref serve` took 150,000 mentions of a source after 200,000 with 61, 62 and 72 s of CPU before the change, and with 60, 64, 65 and 66 s after it. The medians differ by 4% for those days, and by −1% for the whole runs. Mentions without a source pay one byte in their message and one in the profile.

## The list

| option | |
| --- | --- |
| Counts in the manifest | Bounded only by dropping sources, and the first 1,000 might all be filings |
| Rows on one shard | With an id such as `FILING:3`, a day sends that shard 40 million messages |
| **A row for each source, at the shard of its name** | Chosen. The messages join the index's exchange. `GET /v1/sources` asks every shard, 32 at a time, and its answer is cached for the epoch. So the pages ask only when the field gets the focus |
