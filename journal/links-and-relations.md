# Links, paths and relations, worked out on request

## The problem

An entity's links came from 200 of its mentions, and no paging could complete them: a company secretary with 2,074 links showed 356. Nothing answered how two people are connected, or who owns a company, and the ownerships in FollowTheMoney and Senzing files were dropped. A day may not get dearer for any of this.

## What is stored

| option | why not |
| --- | --- |
| a table of links between entities | each merge and split would rewrite it, and a hub's row would be rewritten every day |
| relations as records of their own | they would need their own log entries, revisions, erasures, exports and salvage |
| a table and a channel for relations | planned first. The lists of filings already do the same job |
| **relations in the mention's body, and for each named id a list of the mentions that name it** | chosen. The list lies among those of the filings, on the shard of the id, so the read of a mention also tells whether anybody names it |

A mention without relations adds no row, message or stage. One with relations adds a posting for each id that it names. No format number was raised for it: every release has lower ones, and so is rebuilt.

The price is that a file of changes [has to read the stored parties](relations-in-a-delta.md) to change a relation.

## Complete pages

A cursor holds no state, and a link's count needs all of the entity's mentions.

| option | why not |
| --- | --- |
| a cursor through the mentions, 200 at a time | a link comes again on many pages, with a part of its count, already for a mid-sized entity |
| list a link only at its first filing | to know that, the other entity has to be read too, and it may be a hub |
| **each page reads up to 10,000 mentions, and only larger entities come in parts** | chosen. `sample=200` keeps the old cost for the dossier |

Working each page out anew took 2.7 to 3.1 s for the 17 pages of a hub of 9,000 mentions. A gateway now keeps the part for a minute, which makes that 1.1 to 1.4 s.

## Paths

The search goes from both ends, and advances the end whose entities have fewer mentions. After n hops in all, every link of every path of n hops has an end that was followed. So a hub in the middle of a path is found without being read. A filing is kept as a set, since its pairs can be millions. Longer paths are listed too, up to the limit, which makes an answer incomplete more often than the shortest alone would.

## Times

`bench/links`, on 1,036,000 mentions in `coref serve` with four threads, with hubs of 2,000, 9,000 and 25,000 mentions. Two runs, while the machine had a load of 50 to 140 on 32 cores. In milliseconds, through HTTP:

| | medians | worst | complete, of 60 |
| --- | --- | --- | --- |
| links of a random mention's entity | 4, 29 | 228 | 60 |
| its owners | 3, 14 | 315 | 60 |
| its network of two hops | 8, 33 | 1,398 | 34 |
| a path of up to four hops between two such | 10, 37 | 641 | 39 |
| a path from the hub of 9,000 | 121, 169 | 259 | 31 |
| a network around that hub, 16,770 entities | 403, 463 | 1,421 | 43 |
| that hub's first page of links; with `sample=200` | 115, 130; 11, 12 | 160 | all; none |
| all 46,662 links on the pages of the hub of 25,000 | 4,723, 4,763 | 5,114 | in parts |

The first page was timed before the cache existed. The largest hub is in about one filing in eighteen, and is always skipped. A command takes 1.6 s, nearly all to start. `export --links` wrote 506,000 rows in 16 s. None of this was timed on real machines.

## Wrong guesses

- The meter of replies was taken to bound a request's memory. It counts about a tenth of what a graph takes, so the graph is charged by its items.
- With that, 100 requests at once beside a hub of 63,000 links got 2 answers, since nearly all were refused halfway. Three now run at a time, and 6 were answered (`burst-on-a-hub`, one run each).
- A relation whose other mention is missing was simply ignored. So a company with an anonymous owner was called the ultimate one.
- An erased owner was then shown as unknown, with her id, shares and dates, since another mention stated them. Now only a flag is left, and it ignores `on`: asking day by day would have given the dates away. The other mention's body stays as it was sent, since a mirror and an export have to equal the record.
- Senzing's specification says that a role is the pointing record's, but its own mapper for Dun & Bradstreet has a subsidiary point to its `Direct Parent`. We follow the mapper.
- The oracle in `random-histories` first asked about a few linked entities, and missed a planted fault in incoming relations. It now prefers entities that have relations.
