# Sources, and which load of a table wins

Since this entry, [the epoch keeps a load from replacing strangers](strangers-under-one-id.md), and [receipts](barriers-and-receipts.md) tell a client of its conflicts.

## The problem

Two ordinary uses of `coref ingest` lost data with exit code 0, at `66293c16`:

- Two commands sent registers that both number their rows from 1. Of 580 people, 300 were in no entity. 180 were listed as conflicts. Nothing told of the other 120: a stranger's higher revision had replaced them, or a stranger's erasure had dropped them.
- A table of 400 rows without a `revision` column was sent again with every address corrected. About 200 kept the old one, since the body that sorts first won.

## Which load wins

The options were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| the time as the revision | clocks differ between clients, and a wall clock must decide nothing |
| the order of arrival | a delayed retry of the first load undoes the second, and the log's streams have no common order |
| a ticket as the `revision` | the thousandth load beats an analyst's `"revision": 1`, and every row shows a revision that nobody gave it |
| a ticket in a field of the JSON | each load changes every body in answers and exports, and a restored service must count on from the old one's tickets |
| a ticket in a table of its own | an unchanged row would write 10 bytes and not its body. But erasure, salvage and every rebuild would have one more table of the record to keep right |
| **a ticket in the binary body, ranked below the revision** | chosen |

The number is in no JSON. So an export has none, every restored row has load 0, and the first new load wins with no offset to carry. A gateway refuses a number that has not been drawn yet: such rows could not be corrected until the counter had caught up.

**An unchanged row must still be written.** Take loads A, B, A, with a request of B delayed until after the third. If the third stored nothing, B would win. So the row gets the new number, and no entry in `changes`: nothing is resolved again.

**Replaced rows are filed under their content.** A superseded revision is filed under its number, and a second body there is a conflict. One revision can now have hundreds of replaced rows. An export does not tell the two kinds apart, so a restore files a body under its content if that revision is resolved or taken.

**A plain request never beats a load.** It is a listed conflict, unless it repeats a body that a load has replaced.

## Ids of other people

`--source` alone mends nothing, since those who need it do not know that they do. And once the later load wins, the second register would replace the first without even a conflict. So the check is on by default.

- It runs in the gateway. A feed's token may not read, and the command and Python then share one rule.
- It counts only ids that are in use. 10,000 landlords sent over 300 directors have 3% of their ids taken, and would replace every director.
- The sample has the first 1,000 rows for the same reason, and 1,000 drawn from the rest.
- Equal names are too strict a test, since corrections change names. Any shared word is too lax: "Holdings Ltd". A shared word or value counts if it is rare in the sample itself, which needs no model and no list of words.
- The client first waits for the backlog. Otherwise two commands in a row, without `--wait`, would not see each other.

## What it costs

`coref serve` and `ingest --wait` on 8 cores of a busy machine, with a CSV of 100,000 rows. One version ran after the other, so small differences are noise.

| | `66293c16` | with loads and the check |
| --- | --- | --- |
| the first load, once | 13.1 s | 13.2 s |
| the same table again, three times | 4.1, 6.7, 4.7 s | 3.9, 3.7, 4.4 s |
| ten of its rows again, three times | 2.2, 1.7, 2.0 s | 1.7, 1.8, 1.7 s |

The check of 2,000 known ids took 0.09 s. The same table as a frame took 4.2 s from Python. Its epochs made no proposal, but wrote 64 bytes for each unchanged row. Nothing larger was timed.

## Exit codes

A wrong guess: the first version failed `--wait` whenever the service's count of conflicts had grown. Under the checker's writers that is always. Now a grown count makes the client look for its own ids in the list.
`resolve` fails for a conflict too, unless `--report` keeps the loser.

## Files in Python

pandas drops the zone of INT96 and categorical times, so no frame can show it. The client now reads a path with the commands' own Java reader. That needs Hadoop's client and two codecs in the wheel, which grew from 34 to 89 MB. A second reader on pyarrow would have been smaller, and would have had to agree with the first in every rule.
