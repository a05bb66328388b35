# A plain request may not undo a revocation

## The problem

A try that the network has delayed is the same bytes as a new request. So a plain `POST /v1/decisions` that arrived after its retry had been revoked made the decision again, with nobody waiting for the answer (`late-decision-without-ticket`). [No rule can serve both](bugs/users/late-request-undoes.md#why-no-fix-is-possible), and the service used to take every such request for a new one.

## The decision

It now takes the cautious reading, as it does for grants. A plain request gets a 409 if it would make a revoked decision again, or revoke one that was revoked and made again. The answer has the ticket that the gateway drew, so a live client needs one more request. A delayed try has no client, and ends there.

A revocation may be in no snapshot yet, and may have come through another gateway. So revocations now pass through [the admission log](admitting-decisions.md) too, and `LateRequestCheck` judges by that log and the snapshot together. A decision that a salvage has ended is not refused, since no client revoked it.

| option | why not |
| --- | --- |
| Judge by the snapshot alone | The late try of the case comes before any snapshot has the revocation |
| Refuse only a request with the author and note of an earlier one | It breaks fewer programs, but misses a try whose retry had another note, and a revoked decision on entities keeps no notes |
| Give a plain request the lowest rank | An analyst who decides again would get a 200 and no effect |

## Costs

A script that decides, revokes and decides again with plain requests breaks until it repeats with the ticket. The cases' own clients had to learn that. A revocation costs one more write to ZooKeeper, and a plain request one more read of a shard.

A plain removal of a user is still never refused. A late one takes access away, which a new grant mends.
