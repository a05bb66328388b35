# An id that was lost within one epoch

*Overtaken by [one rule for ids](one-rule-for-ids.md).*

**The problem.** Ids were settled round by round: when two met, one was retired at once. The independent
checker saw a lone mention change its id from one epoch to the next, once in about 15,000 decisions. Our
reading is that it had joined an entity in one stage and left it in a later one; a test that forces this
gave the same picture. Worse than the new id, the old one then led to an entity without that mention.

**Options,** weighed on paper.

- *Say so in the docs.* It is rare, but a link that leads to the wrong person is a wrong answer.
- *Settle ids once, at the epoch's end.* That is exact. But an id is an entity's address, so renaming
  takes two more exchanges in every epoch, and rewrites rows, postings and assignments.
- **Let the retired id travel** (`Absorbed`). The row that took the entity in notes its id, its size and one of
  its parts. Whoever later owns that part, and would mint an id for more than half as many mentions, uses
  this one instead. A part has one owner, so an id cannot be handed out twice. It costs about 15 bytes a merge.

We built the third. It did not cover a part that was sealed in between, nor one that went on to a third
entity, whose old id then led to the second.

**Settling the links at the end, and not the ids.** We had taken those for one problem. The wrong answer is the link, and a link
needs no renaming. For the feed of changes, an entity's home already learns at the end of each epoch where its mentions went. So
`History` now points each retired id at the entity that holds most of them, with no further exchange. What remains is harmless:
an entity that is sealed into another and parts again within one epoch has a new id, to which the old one leads.

## It was not enough

The checker then saw an entity of six mentions change its id with no change of members, once in 30 runs. So we stopped reasoning about cases and counted them:
`DecisionsTest.anEntityThatEndsAnEpochWithTheSameMentionsKeepsItsId` makes random decisions and revisions among 400 mentions. With `-Depochs=2000 -Dseed=1`, and counting
instead of failing:

| | entities that changed | unchanged ones with another id |
| --- | --- | --- |
| `Absorbed` | 35,161 | 21 |
| **`Transfer`** | 35,079 | 0 |

Of the 21, 15 had a new id and the old one was retired, 3 had a new id while the old one lived on with other mentions, and 3 had another entity's old id.
The common cause: each round judged by where mentions were *in that round*, and one marked mention could not stand for the others.

Now a row lists, for each mention or sealed sub-entity that has moved in this epoch, its entity in the last snapshot. `Lineage` counts by that, and treats a retired id like any other claim.
One rule replaces the special case. It costs about 17 bytes for each published mention that moves, until its row is next written, and no exchange.

An epoch of several passes had the same hole, since each pass counted as an epoch and took the one before for published. They now share one number.
The checker met that one too, 36 times in three epochs of two passes. With `serve` patched to take at most 6,000 mentions a pass, and `generate --profile skewed --mentions 150000 --seed 1401`
sent in six pieces, 10 unchanged entities got another id before, and none after.

A refit's new tables do not know the origins, so only an epoch's last pass takes a step of it. The price: beside epochs of several passes, a refit takes one slice an epoch, and no longer one a pass.

A corpus of under 10,000 mentions, or one that a pass doubles, is refitted all at once. That too could fall between two passes, so it now happens only in the first, or while no id has been published.
