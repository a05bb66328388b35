# One rule for ids

## The problem

An id went with the largest part of its entity. That rule was patched four times, with notes on the sides of analysts' merges, and each patch brought a new bug. It was also wrong in plain use. When six labelled sets arrived in 20 shuffled days, with no decision, correction or erasure, 292 of 52,128 saved ids came to open only other people.

No rule can always answer 200. An id names {a}, then {a, b, b, b}, and they part. Two analysts hold the same text, and mean different people.

## The options

[`id-model`](id-model) ports each rule to Python. `compare.py` replays 28 recorded histories, 1,000 random ones, and those six sets as `record.py` saved them. *Silent* ids answered 200 with no mention of a person for whom they had been saved. *Changed* counts the times that a person kept none of their ids.

| rule | cases of 28 | random: silent of about 8,600 | real: silent | changed | 300s |
| --- | --- | --- | --- | --- | --- |
| largest part, with sides (0.3.0) | 21 | 365 | 325 | 157 | 0 |
| the oldest mention as an anchor | 15 | 656 | 230 | 425 | 0 |
| witnesses fixed at birth | 18 | 555 | 203 | 428 | 156 |
| retire on any split | 6 | 2 | 0 | 1,582 | 2,265 |
| half of each snapshot, thinned by 25% | 25 | 16 | 1 | 906 | 461 |
| half of each snapshot, all kept | 25 | 7 | 0 | 913 | 473 |
| thinned, and a merge always keeps an id | 18 | 12 | 0 | 440 | 544 |

Anchors and witnesses serve only the first person to save the id. The three cases that "half of each snapshot" fails demand a 200 that misleads somebody, and were replaced. We chose that rule; [the manual](../docs/inference.md#ids) states it.

## What differs from the model

- **The model's thinning was unsafe.** It dropped a snapshot within 25% of the one before. After {a,a,b,b}, {a,a,b,b,b} and {a,a,a,a,b,b,b} it opens a, though the second saver meant b. The product merges a run of snapshots instead. Only the mentions that were in all of them count, against the largest size, so the error is always a 300. Ids of up to 64 mentions are exact.
- **A tie is broken by nothing.** The model lets an erased mention follow the lowest label among equal neighbours. The product evaluates the rule twice, before and after the renames, so a label must not matter. Such a mention counts for an entity only [while that has all the others](the-last-known-wrong-answers.md#gone-mentions-after-a-merge). At first it was dropped, which left the id in doubt for good.
- **An undone correction** is recognized by a fingerprint of type, name and attributes, which is deleted with the mention.

## How it is stored

The counts are kept by period (first view, last view, entity), and not as a table of views by entities. A stray then costs one counter, and not one for each view. Only the 1,000 entities with most of an id's mentions are counted, since a false giant can fall into millions. A mention that was dropped counts again when it next moves.

The epoch in which a mention came is a row of `former ids`, and no field of the assignment. Assignments are copied by each refit and rewritten by each move of a page, and all of those would have had to carry it. The first epoch's mentions have no row, nor has an id that never changed.

An id hears only of mentions that move. When a merge is undone and the survivor's mentions are the ones that leave the row, the retired id of those that stay hears nothing. A second round of settling would wake it, at three more barriers on most days. Instead each entity remembers the 64 largest retired ids that open it.

The rounds used to track where each mention had been, in the entities' rows, so that they could give ids back within an epoch. `SettleIds` decided again anyway, so that is deleted.

## What it costs

The six sets were fed to `coref serve` in 20 shuffled days, once each.

| set | ids shown | answer 300 at the end | open only other people |
| --- | --- | --- | --- |
| aminer_authors | 2,323 | 76 | 0 |
| febrl3 | 2,006 | 0 | 0 |
| fec_committees | 29,381 | 241 | 0 |
| historical_50k | 7,356 | 32 | 0 |
| ofac_sanctions | 11,709 | 156 | 0 |
| patstat_companies | 182 | 2 | 0 |
| all | 52,957 | 507 (0.96%) | 0 |

The authors have many namesakes, and 3.3% of their ids end ambiguous.

In ten days of 12,000 mentions on a generated base of 400,000, all the stages of ids had 188 of 12,458 samples of Flight Recorder, or 1.5%. That was one run on a busy machine, and leaves out writing their rows into segments. Settling takes at most three barriers, as before. The third now runs whenever an entity splits, but on four days after a base of 100,000 both versions ran all three. The three that noted the sides of an analyst's merge are gone.

## Why so many renames

On 32 real nodes, three days renamed 102,600 entities, where 0.3.0 renamed 2,805. We logged all 2,796 renames of eight days on a generated million, which has the same rate of 1.2% of the new mentions.

| of the renames | the entity | 0.3.0 |
| --- | --- | --- |
| 51% | is a merge of equals, nearly always of one and one mention, or of two and two | kept one of the ids |
| 36% | is a part of an entity whose id has become ambiguous | left the id with one part |
| 7% | takes back an id that it had, or takes over the one that opens it | |
| 6% | is a merge of three or more, or has had its id go to another part | |

**The rule calls for each of them,** and they are cheap: the stages that choose ids and store the renamed take about 1 µs of a day's 150. The old ids of a merge still answer 200.

Only the merges of equals could do without, by letting an entity show an id that has named just half of it. We tried that in the model, with all snapshots kept, on `aminer_authors`, `historical_50k` and `ofac_sanctions` in 20 days.

| an entity shows an id that has named | cases of 28 | changed | 300s | silent |
| --- | --- | --- | --- | --- |
| **over half** | 25 | 540 | 244 | 0 |
| at least half | 19 | 209 | 265 | 0 |

Such an id is in doubt as soon as the other side gains a mention and the merge is undone. So six more of the cases, all on an analyst's revoked merge, answer 300. Exempting decided entities might keep those, but the rule would then read decisions.
A changed id only redirects, and a 300 needs a person, so we kept the rule.

## The upgrade

The old sides of merges become snapshots at negative epochs, and a retired id's last members one at epoch 0. The 30 days' log of changed mentions gives true periods. It says when a body was replaced, and the superseded bodies say whether that one named another party. At first we let such mentions count as living, which seemed only cautious. But an entity whose first filing had been corrected away then lost its id at its next change, with the stranger for a candidate. For a `same` of 0.2.0 without a log, each of its two mentions becomes a snapshot.

### Ids that the old rule left with a smaller part

Those histories can condemn an id that is in use. In 0.3.0 an id named three mentions, then seven by two decisions, and then its three again. The upgrade renamed nothing, but an id is judged whenever a mention that it has named moves. So when the other four were merged, the unchanged three got a new id. [The checker found that](checks-of-0.4.0.md#an-unchanged-entity-got-a-new-id).

| option | |
| --- | --- |
| Rename at the upgrade | Breaks the promise that it keeps every id |
| An unchanged entity is not judged | One more condition in each epoch, and the id would still go with the entity's next erasure |
| Every id in use begins a new history | Forgets whom the ids named before the merges that still stand, so a revocation would mislead |
| **An id in use that its history does not let open its entity forgets the mentions that are elsewhere** | Chosen: `InheritedIds`. From then on every id in use obeys the rule, as in a service that was never upgraded |

Whoever saved that id for the four is led to the three, as 0.3.0 already led them. The histories are counted a second time if any id has forgotten a mention. In `inherited-id-leaves-its-entity` all 12 people lost their id, in a folder and in a backup, and now none does.
