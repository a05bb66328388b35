# Taking a sealed entity apart

**The problem.** A large entity is [sealed](sealed-sub-entities.md) into eight summaries, and the search moves only those. So one that holds hundreds
of strangers can never become more than eight. A refit sealed it again, and the report merely listed it among the suspects.

**What we built** (`6f7d5d5`). The owner marks the entity's pages, the marks reach the mentions with the round's other outcomes, and the next epoch treats those mentions as
revised. We had planned three more stages and a second search in the same epoch. But among 100 million mentions a day any trigger fires, so every day would have paid for them.

**After a refit** it decides the outcome. B-cubed precision of aminer_long_text, sent to a resolver that had settled on 100,000 generated mentions (`e53f0d3`, a scratch driver):

| under the old model | rescored | reviewed by sub-entities | unsealed | the set alone |
| --- | --- | --- | --- | --- |
| .330 | .330 | .513 | **.975** | .977 |

Those namesakes contradict each other in nothing. So after a refit we also unseal any entity that needs all eight sub-entities.

That was not enough on a million, where the review takes several epochs: aminer_authors kept one entity of 339 mentions and several names (precision .896, against .953 when resolved
together). Its id showed it to be a piece of a larger one. We take it that a visitor had split that before its turn, so that no piece had eight sub-entities. Now such a split unseals too, and after a refit so do contradictions of any kind: .953.

**The trigger between refits.** Mentions unsealed by each of six days of 3%, on the ordinary profile, seed 5:

| an eighth of the mentions contradict their sub-entity, and | base | | days that took a second epoch |
| --- | --- | --- | --- |
| they are eight or more (`6f7d5d5`) | 400,000 | 134 to 1,281 | 3 of 6 |
| **they have 3 rival values, and one more for each 64 mentions** | 300,000 | 0 to 47 | 0 |
| 4, and one for each 32 | 300,000 | 0 | 0 |

We had guessed that contradictions within a sub-entity would be rare in a true entity. But a company that was renamed has a third of its mentions under a rival name, and sealing mixes
them. What marks a false merge is many *different* rivals.

**A better search made one answer worse.** On patentsview_inventors, under the model of `f378582`, unsealing gained 15,000 nats, and its worst entity grew from 3,795 mentions to 5,341 (pairwise F1 .64 to .52).
Sealing had been hiding how much that model liked the merge. The search can only take apart what the score dislikes; the fault was mended in the model's names.

**Limits.** At most 16,384 mentions of an entity are unsealed at once. A giant whose strangers contradict it in nothing is parted only along its sub-entities.
