# A replay keeps an earlier version's verdicts

## The problem

The log has a table's rows, but not whether each was taken as [a correction or as a stranger](strangers-under-one-id.md). A replay asked the rule again, which has changed in every release, so [it undid corrections that had been served](bugs/upgrades/replay-rejudges-old-corrections.md).

## Options

Only the last was built.

| option | why not |
| --- | --- |
| keep each release's rule | it rests on the features of that release, so most of the model would have to stay too |
| log each verdict | it does nothing for the backups that exist |
| refuse every replay of an older log | nearly all of its verdicts can be told |
| read the conflicts of the next snapshot | a conflict leaves the list when its row is sent again with `--shared-ids`, and a restore to just before such a load is a likely wish |
| **read the next snapshot's log of changed mentions, and its conflicts where that is not enough** (`PastVerdicts`) | chosen |

The log of changes says in which epochs an id's body was replaced.

| in the row's epoch | verdict |
| --- | --- |
| the body stayed | The row is a stranger if it would have won, or is listed as a conflict |
| the body was replaced, and no other row came for the id | A correction |
| several rows came, or the epoch is not in the log | A stranger if it is only a conflict. A correction if it is none, and cannot have won later. Otherwise unknown |

A restore with an unknown verdict is refused. A salvage cannot wait for another time, so it asks today's rule, and lists the id as `maybe-older`.

If a salvage came before that snapshot, only its log of changes counts, since the salvage has guessed at the conflicts.

Each cut of a backup names its model's format. An epoch of today's format is judged by today's rule, which is exact and needs no further download. `RuleVersionTest` fails when the rule's code changes, and says to raise the format.

## What failed

A row that is neither served nor a conflict must have been replaced, so it seemed that it could have won later only if two later epochs had replaced the body. `PastVerdictsTest` found a history in which one epoch did both.

## Measured

`26e3fa91` took five tables with random changes to 150 ids, the fourth with `--shared-ids`. Three times between two backups were restored.

| restored by | ids with another body | conflicts added or missing |
| --- | --- | --- |
| `14073e33` | 7, 22, 25 | 7, 27, 37 |
| this design | 0, 0, 0 | 0, 0, 0 |

A backup of `47aac347` was restored exactly too. Of the 1,000 histories in `PastVerdictsTest`, none is refused with one load in each epoch. About half are if half of the epochs have two loads of the id, or are not logged.
