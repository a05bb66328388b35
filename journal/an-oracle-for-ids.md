# An oracle for entity ids

**Decision.** One oracle, `tests/checker/corefcheck/id_oracle.py`, judges entity ids in the checker, in `random-histories`, in the cases and in `bench/ids`.
It replays the snapshots that clients saw, and checks the promise. It was written apart from [the rule](one-rule-for-ids.md).

## The problem

The checker and `random-histories` each had a copy of the service's rule, and compared its notes with the stream `former_ids`.
So they showed that the service did what its rule said, and could not show that the rule was wrong. Both passed on 0.3.0, in which one saved id in 250 came to open only other people.

## What it demands

Whoever saves an id means the party with over half of its mentions then. For each set of mentions that an id has ever named:

| answer | needs |
| --- | --- |
| 200, or an entity that shows the id | that entity may have half of the set |
| 404 | half of the set may count for nobody |
| 300 | the candidates may have half of the set; each has one of the id's mentions; and no entity surely has over half of every set (5/8 once the id has named over 64 mentions) |
| a new id | no id of the last snapshot surely opens the entity and named most of its published mentions |

"May" and "surely" differ only for a mention that was erased, withdrawn or revised. It may count wherever the mentions beside it went. The oracle does not say which of them it follows, nor which corrections name another party, except where no initial and no value is left.
An epoch that a purge has hidden, or that the checker did not read, excuses a 300 for the ids that it changed. It excuses no wrong 200.

## Options

| option | |
| --- | --- |
| Copy the new rule, as before | It finds slips, and no flaw of the rule. The model's thinning of snapshots would have passed |
| Judge by labels | `bench/ids` does, beside the oracle. It needs a truth, and sees only the histories that happen to mislead: 203 ids of 0.3.0, against the oracle's 823 findings |
| **Judge for every possible truth** | Half of a set meets every majority of it, so counting is enough |

## It fails where it should

| against | result |
| --- | --- |
| 0.3.0, `random-histories`, seeds 1 and 2, 40 steps | "an id opens somebody else" in both, within the first three steps |
| 0.3.0, `bench/ids` | see below |
| a port of 0.3.0's rule, 400 random histories of four namesakes | flagged in 201 |
| a rule that retires an id at any split | "a needless 300" in 353 |
| the new rule's model, with snapshots dropped if within 25% of the one before | flagged in 18 |
| the same with all snapshots | none, and none in 28 recorded histories |

The dropped snapshots were a real flaw. An id names {a, a, b, b}, {a, a, b, b, b} and {a, a, a, a, b, b, b}, and the two part: it opened a, and the second saver meant b. The service therefore thins conservatively.

## Six labelled sets in 20 days

`bench/ids`, one run each, with the mentions shuffled. *Silent* ids once answered 200 with no mention of a party for which they had been saved.

| set | 0.3.0: shown | silent | oracle's findings | now: shown | answer 300 | silent | oracle's findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `aminer_authors` | 2,137 | 31 | 163 | 2,234 | 82 (3.67%) | 0 | 0 |
| `febrl3` | 2,004 | 0 | 0 | 2,007 | 0 | 0 | 0 |
| `fec_committees` | 28,302 | 86 | 290 | 28,595 | 121 (0.42%) | 0 | 0 |
| `historical_50k` | 7,116 | 32 | 101 | 7,404 | 36 (0.49%) | 0 | 0 |
| `ofac_sanctions` | 11,521 | 54 | 268 | 11,796 | 134 (1.14%) | 0 | 0 |
| `patstat_companies` | 177 | 0 | 1 | 176 | 0 | 0 | 0 |
| all | 51,257 | 203 (0.40%) | 823 | 52,212 | **373 (0.71%)** | **0** | **0** |

The aim was at most 1% over all sets. Two sets are above it by themselves. The oracle finds none of their 300s needless: the search has regrouped those mentions.
The model of the later build differs too, so the two halves do not have quite the same entities.

## What it found in the new rule

None was a wrong 200. All three are mended.

- An erased mention whose neighbours parted evenly counted for nobody, even once they had rejoined. The id answered 300 for good, with one candidate (`mended-split-leaves-an-id-in-doubt`).
- The upgrade took an earlier correction for a split, so a person lost a live id at the next change (`upgrade-takes-a-correction-for-a-split`).
- A watchlist did not list an id that went from 300 to 404.

After the first and third fix, `random-histories` held on seeds 21 to 40, with 30 steps and at least one restore each. So did two histories of entities with hundreds of mentions, and the checker across an upgrade from 0.2.0.

If 0.2.0 retired an id and erased all of its mentions, the id went on leading to its successor. We took it that nothing said whom it had named, but the log of changes keeps an erased mention's moves. The upgrade now counts each id that such a mention has left, so it gets a 404 (`upgrade-leads-an-erased-id-to-a-stranger`). For an id that was retired before the log's 30 days, the fact is indeed gone.

## What we got wrong

- The first oracle held that a mention which is corrected to another party is lost to its id for good. A correction that is undone has to give the id back.
- It let an erased mention follow only the mentions of the snapshot under judgement. If those are all another party's, it has to follow those with which it was first named.
- It took a change of type for another party. A company that was filed as a person, under the same name, is the same party, and the service was right.

## What it cannot judge

An entity has three mentions of one party and two of another, and the three are erased. The id then opens the two. No snapshot tells that from the erasure of three of a party's five filings, so the oracle allows it.
