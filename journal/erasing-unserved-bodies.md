# Erasing bodies that are not served

## The problem

A person may be in a conflict or a superseded revision under a stranger's id. No search found such a body, and erasing that id ends the stranger's mention for good.

## What there is

`erase --wait` and `--find` scan the unserved bodies on request, on the shards, in slices of 256 KiB. An index lost, since every correction would pay for a search that is rare. The scan was not timed on a large corpus.

A body can still be erased only with its whole id (`erasing-a-conflict-ends-a-strangers-id` is expected to fail). The stranger has to move to a new id first, and loses the decisions on the old one.

## What was tried, and removed before a release

`erase --unserved ID` erased the derived id `ID#EPOCH#unserved-bodies`, which deleted all conflicts and superseded bodies of `ID`. The attraction was that the trail, backups, exports and purges needed no change, and that no hash of a body was kept. The wrong guess was that "what is unserved now" means the same whenever the order is applied. The testers' report on the fixes of rights and erasure showed that it does not:

| After | What happened | Why |
| --- | --- | --- |
| A restore to a time before the correction | The person was served again, and later outlasted a purge | Her body was the served one then, and the order was spent |
| A salvage without a backup | 2 of 2 erased bodies were back, and not listed | Only the log could repeat the order |
| A replay by a restore | 3 of 3 bodies of a stranger, acknowledged after the erasure, were gone | A replay is one epoch, and the order took all that the id had at its end |
| Blanking a row, erasing its history, and filling it with a stranger | 10 of 10 saved entity ids opened the stranger | Corrections are judged by the superseded bodies, and none counts as "the same party" |
| `restore --renumber` | A new order did nothing, and exited 0 | Its id had been used |

Each has a patch, but no one rule ends them all, and the patches touch admission, replay, salvage and entity ids.

## What a sound design needs

- The order names bodies, and not a state: by revision and a fingerprint keyed with a secret of the service. The key has to travel with backups and exports. An unkeyed one would let a reader test guesses.
- It is a standing rule of admission, as an id's erasure is. Then a replay, a resend and a salvage give the same result in any order, and other bodies are never touched.
- If it meets a body that is served, as after a restore to a time, the id is left withdrawn.
- It keeps what the body told about entity ids: that the mention was somebody else before.
- The oracles of histories, restores and salvages learn it first.

Erasing all bodies that look like the erased one is no way out: it destroys data on a guess.
