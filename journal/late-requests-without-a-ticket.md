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

## Removals of users

A late plain removal undid a later grant in the same way. But here a refusal is not simply the cautious reading: a script that ignores the 409 leaves a leaver with access, so the user must never be able to cause it.

| refuse a plain removal if | why not |
| --- | --- |
| the user was ever granted anything | Every removal follows a grant |
| the user was removed, and then granted something, as for decisions | An administrator's second account does both, and no script can remove them any more |
| its sender made the last removal, or else the last grant | The second account supplies the other half |
| **its sender made the last removal, and a grant since** | Chosen |

The sender is the token, since an administrator can make one in any name. The refusal begins the pause of grants, so one repeat with a ticket succeeds. That covers the operator whose first try hangs, who tries again, and who then adds the user back. It costs one entry for each user who was ever removed, and a script that removes, adds and removes one user needs a ticket for the last step.

**The rest has no fix.** If no retry got through, the late try and an ordinary first removal are the same bytes on the same table. If another token made the grant, they are the same as a removal that the user's second account is contesting. That removal has to take effect, so the late try does too. It takes only access away, the audit trail has the former rights, and the commands and the Python client send tickets.
