# Decisions on whole entities

How these are judged and gathered has [changed since](one-solver.md).

**The problem.** A decision on two mentions moves one of them. An analyst who pressed Same on two halves of 25 filings got 24 and 26.
With 20 or more mentions on each side, 15 of 19 errors were still wrong after ten correct decisions.

## Options

Only the last was built.

- *Expand it into pairs at the gateway.* All pairs lie on one shard, a chain ends at 10,000, and each adds 10^10 to the score.
- *Put the members into the log.* A million ids do not fit one entry, and several entries are not stored together.
- *Mark the mentions.* Each gets the decision's number and a side, in a row at its own shard. A summary counts the marks. The decision itself is a few dozen bytes.

## What follows from that

**Which mentions.** An epoch or two may pass between the gateway's check and the binding. Binding what the entity has by then would fix a false merge that nobody has seen.
The log of changed mentions says where each was before, so the epoch works out the members as the analyst saw them.

**A "same" has no term.** A term for each mention would pass the integers of JavaScript with one large entity. One term for both sides would also be paid to two strays, one from each side,
and would merge the entities that they have gone to. So it is only a rule, and whatever starts mentions apart has to be followed by a step that gathers them.
`verify` thus repeats the score, but does not notice a broken "same".

**It is the weakest decision, mention by mention.** The usual next step after a merge is to remove a stray. If that overruled the merge as a whole, as it does a "same" on two mentions, the halves would fall apart again.

**The two sides share no sub-entity,** up to 16 of them. A revocation then starts the sampler from the two old entities, and reads no mention.

**There is no list of a decision's members.** Each shard scans its bindings, in the epochs that concern one. With every mention of 3 billion bound, on 4,096 shards, that would be 730,000 short rows each. We have not timed that.

## What failed

- Random histories found two ways in which a revised mention never got its binding back. Both came from a shortcut that skipped the mentions which no decision names.
- After Same on the comparison page, both mentions are in one entity, so the button to merge their entities was gone just when it was needed. The browser test found that.
- By reading: after a restore, a stray did not return when its removal was revoked, since no export says what a merge waits for. And revising every mention of a bound giant would have rewritten its row once for each 10,000.

## Measured

`coref generate --mentions 4000000 --profile skewed --giant-share 0.26`, in `coref serve --threads 4 --shards 32` on four cores that other work shared.
One run of `bench/analysts URL CORPUS mend largest requests`, in wall time. An error counts as mended if 90% of each part is in the right place.

| | mended | as before, once revoked |
| --- | --- | --- |
| the largest false splits, 5 or more mentions on each side | 100 of 100 | 73 |
| the largest false merges, 6 or more | 92 of 99 | 50 |
| 3,813 mentions into an entity of a million | yes, in 3.2 s | yes, in 2.2 s |
| 5,000 mentions out of it | yes, in 7.3 s | yes, in 1.8 s |

A revocation hands the question back to the evidence, and does not restore an old partition. Of the 100 merges, 9 stayed whole. Of the 99 parts that were set apart, 54 went back, 29 stayed in another
entity that they had joined, and 16 stayed alone. [The last section](#why-a-revocation-did-not-undo) says why.

The same run timed the other new requests, 500 of each, by HTTP. 115,000 entities have the hot name.

| p99, in ms | any mention | the hot name | the largest entity |
| --- | --- | --- | --- |
| search by an address | 5.4 | 2.3 | 1.4 |
| a filing | 1.9 | 0.7 | 0.8 |
| links | 9.0 | 2.3 | 5.4 |
| a profile | 14 | 5.0 | 15 |
| screening one row | 11 | 9.5 | 3.0 |

5,000 names were screened in about 3.2 s.

## Why a revocation did not undo

We resolved 400,000 generated mentions (seed 77) in memory, made one decision on each of the 100 largest errors, and revoked all in one epoch. We then scored the old and the new partition of each case's entities.

| revoked | as before | otherwise, with a higher score | otherwise, with a lower score |
| --- | --- | --- | --- |
| 98 "same" | 90 | 8 | 0 |
| 100 "different" | 44 | 27 | 29 |
| the same 100, with `FreedHolders` | 60 | 32 | 8 |

So half of the false merges that did not return had been the search's own errors, and the decision had led it to a better state. In most of the other 29, the mentions had joined a third entity.
The search moves the holders of one shared key from an entity to another, and no key was held by just those mentions.

A revocation now brings the main holder of each side to one worker, which tries to move the freed mentions back together. That costs two short stages, only in an epoch that revokes a decision on entities.
Of the 8 that remain, two were entities that had exchanged mentions under two decisions, two had scattered over several entities, and in the others further mentions had moved as well.

Restoring the old partition whatever its score was not built: it would need a record of every mention that moved, and the next search could undo it.
In 7 of the 100, the decision parted the two sides, but the evidence then divided the smaller one, so they do not count as mended.

In a service of 21 million mentions, before that change, with an entity of 1,265,806:

| | seconds, and the server's CPU seconds | to revoke it |
| --- | --- | --- |
| 11,591 mentions into it | 2.5, 12 | 1.1, 4.5; all left again |
| 998 mentions out of it | 2.3, 9.8 | 0.9, 4.0; they returned |
