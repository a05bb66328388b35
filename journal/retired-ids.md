# A retired id follows its mentions

*Overtaken by [one rule for ids](one-rule-for-ids.md).*

## The problem

A redirect said where an id's mentions went when the id was retired. If they moved on, the id opened somebody else. Two fixes led the id back after a revocation, and testers then found three more forms: a removal, an erasure, and a restore between two revocations. A `different`, a correction, a tuning and the search's own splits could do the same.

Once `random-histories` judged every retired id in every epoch, the old code failed on both seeds that were tried, within 30 steps: 45 and 727 times an id led to an entity with none of its mentions.

## The rule

A retired id leads to the entity that has most of the mentions that the id last named, unless it has [a side of a merge](#an-id-that-survives-a-merge), and nowhere if they are all erased. Nothing asks why a mention has moved.

Each of those mentions keeps the id in a row of its own. The id's home keeps how many of them each entity has. A mention that moves sends a change to each of its former ids, in the exchanges that the query index has anyway.

## Options

None but the chosen one was built.

| option | why not |
| --- | --- |
| One more condition for each kind of decision | It cannot cover the search's own splits, and two such fixes had each left forms open |
| Keep the handles at the id's home, and find the entity when a query asks | No epoch knows that the id has moved, so the feed cannot say so. An export's redirects would take a read for each mention |
| Follow one mention of each id | It may be the one that never belonged there, or be erased |
| Give the id back when a merge is undone | Followers rely on a retired id never being used again |
| List a moved id as `merged` again | Older followers would get the new successor for free, but counts of the kinds would no longer add up to the entities |
| List a redirect only if following the chain of successors gives another answer | An id in the middle of a chain can leave later, and must not take the others along. So every id points straight at a live entity, and each change is listed |

## Equal parts

Most merges that analysts undo are of small entities, so ties are common. If A and B have one mention each and B's id survives, it has to stay with B's mention when they part.

So a former id also notes the entity that absorbed the mention, and each id counts its absorbed mentions. Of equal parts, the one with fewer of those keeps the id. Asking the mentions that stay would have taken four more stages in every epoch with a tie. Preferring the mention with the oldest merge would favour any newcomer over a mention that was once merged elsewhere.

## Very large entities

At first only 1,024 mentions of an id on each shard kept it, so that retiring an entity of millions wrote few rows. Once that sample was erased, [the id answered 404](bugs/erasure/sample-of-a-retired-id-is-erased.md). Now all of them keep it: each has just been moved, which writes two rows anyway.

## Older records

They do not say what an id named. The bindings of a standing merge do, and so does the log of changed mentions for its 30 days, so the upgrade reads both. [Every other id](bugs/upgrades/old-export-forgets-whom-an-id-named.md) keeps its successor, as before. The same goes for an id whose mentions' rows a salvage has lost. The feed lists no redirect that an upgrade or a salvage makes.

## Cost

- One more read for each mention that moves, in each of two stages. A mention that has had *k* ids redirects up to *k* of them.
- A row for each mention of a retired entity, and one for the id, for good.
- An epoch of one pass has no more exchanges than before. One of several passes, on up to 64 shards, has one more. An epoch that revokes a `same` has up to four fewer.
- Record format 7, export format 5, and the kind `redirected` in the feed.

## An id that survives a merge

The record said whom an absorbed id named, but not whom the surviving id named. `RevokedSides` read that from the bindings of a decision on entities, in the epoch that revoked it. Three cases showed an id that opened somebody else: [after overlapping merges](bugs/decisions/later-mentions-take-an-id-to-a-stranger.md), [after a `same` on mentions](bugs/decisions/revoked-pair-hands-an-id-to-a-stranger.md), and [after the id was retired](bugs/decisions/twice-merged-id-stays-with-a-stranger.md).
`surviving-id-keeps-its-side` then tried seven ways to end a merge, and six of them misled ids. With a strict model, `random-histories` failed on both seeds that were tried.

### The rule

1. When a mention under a `same` comes to a published id from another, the id's earlier mentions note the number of that merge. Those that came note that they have *joined*. The notes lie in the row of former ids, so exports, purges, splits and salvages treat them alike.
2. The id's home counts them by entity and number.
3. One order serves live and retired ids: most mentions of the oldest merge, then of the next, then the largest part. Nothing asks why an entity has come apart.
4. When the last joined mention leaves a live id for another entity, the merges are undone and the notes are deleted. An erasure does not end them, since later mentions of the other person may be left.
5. A mention that a `different` removes keeps its notes until then, unless the id is retired or the absent outweigh the rest, and [returns as what it was](bugs/decisions/returned-mention-loses-its-side.md).

The merge is recognised by its effect, so it makes no difference which kind of decision caused it, or how long that had been contradicted. To keep an entity whole joins nothing, and leaves no note.

### Options

These were ruled out by reading the code. None was built.

| option | why not |
| --- | --- |
| In a revocation, prefer a part with no absorbed mention | The search's own merges absorb mentions too. One stray that parts in the same epoch would take the id of a large entity |
| Take the two mentions of a revoked `same` as its sides | The decision does not say which had the id |
| Keep `RevokedSides` until the entity parts | It mends one case of three. Exports and rebuilds would lose the notes, [as they did before](bugs/decisions/restore-between-revocations-misleads-an-id.md) |
| Only the first merge's side, for good (the first design) | Once that side is erased, a later merge has none. And years after a revocation, one old mention that is set apart would take the id |
| End the notes with the decision | A revocation may part nothing. The analyst then sets the other person apart, and the notes are needed |
| Use the notes only when the two sides part | The other person's later mentions can leave first, as the largest part |
| Note the search's merges too | Nearly every entity begins with one, so its id would stick to its first mention. Every epoch would list members |

### What the rule gives up

An id that named A, and then A and B, was stored by users who meant either. The rule serves those who stored it first.

- After a right merge, the entity may grow far beyond the id's first mentions. If most of those are then set apart or corrected, the id goes with them.
- Any arrival of a mention under a `same` counts as a merge, also if the search or a revocation brings it. The id then goes with the mentions that it had at that time.
- If all of the id's own side is erased, the id stays with the rest. To retire it would break the links to a person who was rightly merged.
- Of an own side of over 4,096 mentions, a sample of about that size is noted, chosen by a hash. Otherwise one `same` on two mentions could write millions of rows. If the whole sample is erased, the largest part inherits.

### Cost

- One more read for each mention that moves.
- Three more exchanges in an epoch in which an analyst's merge begins or is undone. It visits every mention of that entity, as a decision on entities does.
- A note for each joined mention, and up to about 4,096 for the id's own side.
- Record format 8 and export format 6. The successor in a `merged` change need no longer have the largest share.

Two entities of a million mentions each were merged and parted again, in `coref serve --threads 3 --shards 16` with a heap of 400 MB. That took 29 and 28 s, against 39 and 31 s before, and neither version ran out of memory. It was one run each on an overloaded machine, so the times show only that nothing has become much slower.
