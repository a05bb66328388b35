# Withdrawals

## The problem

Only an erasure took a mention out. It bans the id, deletes decisions and calls for a purge. A corrected filing and a list that drops a person need less: the mention leaves, and may return.

## The order

The log's streams have no common order, and a pass may take any part of a cut. So a withdrawal has to give one result in every order of arrival.

| option | why not |
| --- | --- |
| withdraw whatever is stored when the epoch reads it | a revision that was sent afterwards may be in the same pass, or an earlier one |
| let the gateway wait for a snapshot, and read the revision there | under a long load every try would get a 503 |
| send NDJSON as a load, so that a later command brings it back | a load guards its rows, which makes ties depend on the order, and every export would list every mention as loaded |
| **the gateway reads the revision from the snapshot and the waiting log; each command's mentions carry a ticket** | chosen |

The ticket ranks nothing, and no export has it. It is stored with the body, since an earlier withdrawal may be admitted later. The price is that a file which is sent again rewrites its rows, as a table does. A topic sends no ticket, since it delivers records again.

A first design deleted the withdrawal's row when the mention returned. But a late retry gets the revision of that later moment, and would have withdrawn the new one. The row now stays, and of one ticket the lowest revision counts.

[Presence](presence.md) has since replaced the rule for when a mention returns.

## What stays

Deleting the other bodies, as an erasure does, would have made the superseded revisions depend on the order. So the best body waits in the withdrawal's row, and admission ranks as if it were stored.

Decisions treat a withdrawn mention as a quarantined one without an entity. Its bindings stay in their table, so a revocation reaches them. A replay found what the first version missed: a decision that binds a mention which is already withdrawn has to leave a row of constraints, or the return is not judged again.

A `same` that waited first had the status `contradicted`, as beside a quarantine, so the operations page said that analysts disagree. It is now `waiting`, by a flag in its row. Finding that out at each read would have left the filter and the count wrong.

A service whose mentions were all withdrawn counted as empty, and took a restore. The manifest now notes that a body was ever withheld. The cut could not tell, since it forgets streams that are trimmed.

A correction of a one-line filing does not withdraw a party that has an id of its own. Such an id may be a register's number for the person, which other lines use too, and a line does not say so. Withdrawing it would take the person out of those filings.
