# Relations in a delta

## The problem

A relation lies in the mention of one of its ends. A delta of FollowTheMoney has it as a record of its own, and its `DEL` has only an id. So a sold company kept its owner, and a party whose birth date was corrected lost all that it owned (`delta-forgets-relations`). The command warned of that, and exited with 0.

## Options

All but the last lost on paper.

| | |
| --- | --- |
| Refuse deltas | Each needs the whole data set again, and a listing of all mentions |
| Relations as records of their own | They would need their own log entries, revisions, erasures, exports and salvage |
| A withdrawal of the relation's id, which readers look up | It mends a deletion, but not a corrected party |
| List the source, to find who holds an id | It reads every mention of the corpus, each day |
| **A relation has an `id`, a list leads from that to its mentions, and the command sends those again** | Chosen. The log and the record do not change. The price is one more posting for a relation with an id |

Reading and then writing can lose an update. So a delta takes [the fence of a replacement](replacing-a-source.md#a-late-request-of-a-killed-replacement) before it reads, and an earlier one that still runs gets a 409. It shares that fence's gap, a gateway that stalls just before it stores a request. Rows go before withdrawals, so a killed command can be run again: the relation of a deleted party has moved to its other end before the party goes.

A party with a higher revision keeps its body, since a delta's row would lose, and only its relations with ids change. If it is deleted and added again, that body returns. The first version missed this, and brought old relations back. Now the body is emptied of them before it goes, and is brought back before the command plans. What an erased party would hold is dropped, as in a whole load. A relation of which neither end is stored is left out and counted, and does not return with an end.

A row that names another party becomes a conflict, and the stored body stays. At first the row carried the changed relations with it into the conflict: a sold company had both owners from then on, a new ownership was lost, and the command counted both as done (`delta-conflict-keeps-an-owner`). Now the command compares the row as the service will, and treats such a party as one with a higher revision. For that it holds the delta's rows in memory, as JSON.

## How it is judged

`random-deltas` changes a data set at random, kills or doubles the command, and erases and corrects parties. After each delta it compares the stored relations and the owners with those of the whole data set. It is apart from `random-histories`, whose model has no loads of tables.

## Times

One run each of `coref ingest --wait` against `coref serve` with three threads, on a machine with a load of 120. Loading 200,000 parties with 100,000 ownerships took 44 s. A delta of 30,000 lines, a third of them ownerships and a third deletions, took 18 s, and sent 14,442 stored mentions again. A delta of one line took 3.1 s.

## BODS

A file of only the new statements of BODS had the same fault (`bods-update-forgets-owners`). It cannot be applied as a delta: nothing marks it as one, and a relationship's dates follow from all its earlier statements, which are not stored. So it is refused.

A further statement may end a relation, but seldom changes its party, kind, share, start or role. So the command reads the stored mentions of the file's parties, and wants each of their relations in the file, with any end date. Comparing only the parties would let in a changed share, and lose the earlier one. A relationship whose subject is not in the file would lie at its other end, beside the stored one that it replaces, so that is refused too if the subject holds owners.

The price is one more reading of the files, and a request for each 250 parties; a base is not checked. Sending 50,000 stored parties with 50,000 relations again took 25 and 23 s, against 17 and 10 s with `--yes`, on a busy machine. A whole file that corrects a share on the same date, or changes a role, is refused as well, and needs `--yes`. The check takes no fence, so it does not see a command that runs at the same time. A relationship with neither end in the file is still left out and counted.
