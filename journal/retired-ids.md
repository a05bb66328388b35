# A retired id follows its mentions

## The problem

A redirect said where an id's mentions went when the id was retired. If they moved on, the id opened somebody else. Two fixes led the id back after a revocation, and testers then found three more forms: a removal, an erasure, and a restore between two revocations. A `different`, a correction, a tuning and the search's own splits could do the same.

Once `random-histories` judged every retired id in every epoch, the old code failed on both seeds that were tried, within 30 steps: 45 and 727 times an id led to an entity with none of its mentions.

## The rule

A retired id leads to the entity that has most of the mentions that the id last named, and nowhere if they are all erased. Nothing asks why a mention has moved.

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

At most 1,024 mentions of an id on each shard keep it, so retiring an entity of millions writes few rows. The id then follows that sample. If all of the sample is erased it answers 404, although other mentions may be left. It never leads to an entity without one of its mentions.

## Older records

They do not say what a retired id named. The bindings of a standing merge do, so the upgrade takes them. Every other id keeps its successor, as before. The same goes for an id whose mentions' rows a salvage has lost. The feed lists no redirect that an upgrade or a salvage makes.

## Cost

- One more read for each mention that moves, in each of two stages. A mention that has had *k* ids redirects up to *k* of them.
- A row for each mention of a retired entity, and one for the id, for good.
- An epoch of one pass has no more exchanges than before. One of several passes, on up to 64 shards, has one more. An epoch that revokes a `same` has up to four fewer.
- Record format 7, export format 5, and the kind `redirected` in the feed.

## Open: an id that survives a merge

The record says whom an absorbed id named, but not whom the surviving id named. Only the bindings of a decision on entities say that, and only until it is revoked. Otherwise every mention without a former id counts as the survivor's own, even one of the absorbed person that arrived after the merge.

Three cases show an id that opens somebody else for this reason: [after overlapping merges](bugs/decisions/later-mentions-take-an-id-to-a-stranger.md), [after a `same` on mentions](bugs/decisions/revoked-pair-hands-an-id-to-a-stranger.md), and [after the id was retired](bugs/decisions/twice-merged-id-stays-with-a-stranger.md).

These small fixes were ruled out by reading the code. None was built.

| option | why not |
| --- | --- |
| In a revocation, prefer a part with no absorbed mention | The search's own merges absorb mentions too. One stray that parts in the same epoch would take the id of a large entity |
| Take the two mentions of a revoked `same` as its sides | The decision does not say which had the id. If the search once merged A's mention in, and B's never had another id, B would take A's id |
| Keep `RevokedSides` until the entity parts | It mends one case of three. Exports and rebuilds would lose the notes, [as they did before](bugs/decisions/restore-between-revocations-misleads-an-id.md) |
| Ask `RevokedSides` for retired ids too | The counts at the id's home would still favour B, so the next move of any of its mentions would lead it back there |

### The proposed design

It is neither built nor measured.

1. When a `same` of either kind joins two published entities, the survivor's mentions are noted as the id's *first holders*, up to 1,024 on each shard. An id that has first holders gets no others. The notes belong to the record, beside the former ids, so exports, rebuilds and erasures treat them alike.
2. The id's home counts its first holders by entity, as `IdShareUpdates` does for former ids.
3. One order serves live and retired ids: the part with most first holders, then the largest part. It replaces `RevokedSides`, and nothing asks which decision was revoked, or when.

What it would take:

- New formats of the record and of exports. An upgrade can take the first holders from the oldest standing decision on entities. For decisions on mentions and for revoked ones they are unknown.
- A `same` on mentions has to list the survivor's members, as one on entities does.
- `random-histories` judges ids by the largest part, and the checker judges a retired id's first successor so. Both need the new rule, and the feed has to name a successor that is not the largest share.

One question is unsettled: when the notes end. If they never do, an entity that grew from one mention after a right merge loses its id when that mention is set apart. They could be dropped once no `same` binds the entity and it has stayed whole, but that leaves the time for which the merge stands.
