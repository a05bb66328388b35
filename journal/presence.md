# Presence

## The problem

Testers found six ways in which a mention was out although it had been sent, or back although it had been withdrawn. The number that undoes a withdrawal was kept on the winning body, and carried over under conditions. One of those was a comparison of names.

A review ran the real admission on 137,058 histories of four commands, in all 75 orders and groupings of arrival. 18,751 broke a rule.

## The rule

[The table](../docs/architecture.md#admission-the-life-of-an-id) has it. `AllHistoriesTest` compares it with an oracle that knows no order of arrival: on all 23,628 histories of three commands, erasures included, and on those of four with a withdrawal and two parties.

| option | why not |
| --- | --- |
| one more condition for each find | the conditions were the cause |
| a table of its own for each id's number | one more row and look-up for every mention, and a rewrite at the upgrade |
| keep every cover for ever | exact for any retry, but a row that leaves and returns daily would grow without a bound |
| let a table's sample see withheld bodies, and refuse it | a dropped source could then never be loaded again |
| **the number stays in the best body's row, and every send raises it** | chosen. No stored row changes, and an old withdrawal is one cover |

The first sketch admitted each step of an epoch through the shard. `IdAdmission` keeps the state in memory, so a salvage's replay can use it too. That replay used to rank the bodies as if none were withdrawn, which is no longer the same.

A tester then found that a replaced body passed for a late retry for ever, so a later command that sent it again was dropped in silence. It now counts as one only if its number is not above the id's. The check had missed that, since the body was kept.

The costs:

- A row that loses rewrites the winner's row.
- A stranger in a lower revision brings an id back in its highest, with a conflict.
- If a later body arrives an epoch before the withdrawal, it meets a served body, and may be a conflict. The id is served either way.
- Decisions belong to an id, so they hold again for whoever gets it.

## What a ticket stands for

A withdrawal without a revision has to reach what its id had when the ticket was drawn. A plain request had no place in the order of tickets. A first fix left out requests with a load or ticket, as ordered already. But a command that began before the ticket may send a correction long after it.

| option | why not |
| --- | --- |
| refuse a ticket without `seen_revision` | it breaks the documented form |
| keep the log's cut with each ticket | the log is trimmed, and a row does not know its place in it. The usual case, a send just before the ticket, would be in doubt |
| draw a ticket for each plain request | the counter has 31 bits |
| put the counter into the registers, which each request reads anyway | each ticket would make all gateways fetch their value again |
| read the counter for every plain request | a transaction for each small request, which [the log's writers](log-writers.md) exist to avoid |
| **read it for a request that has a `revision` other than 0** | chosen |

On three nodes of a busy machine, a request of one correction took 51 ms in the median, against 38 ms for one of a new mention (300 of each, alternately).

The lowest such number of the highest revision stays, so a retry cannot make a revision younger. What is left is the first body of an id that was withdrawn before it existed: on a cluster, `late-withdrawal-takes-a-clusters-first-body`. It can be mended at the price of the fifth row.

## No fix

- **A stranger in a higher revision, of whom only the name differs, or a table's row that is one typo away.** The same two lines are a marriage, a renaming or a corrected typo, and the service has nothing else to go by. Listing them all would fail `--wait` for each of those. The replaced body is kept, and the changes of mentions show the revision.
- **A table that 0.2.0 read otherwise.** [Its stored row is the same bytes](bugs/upgrades/same-table-conflicts-after-an-upgrade.md) as a true rival's.
- **Conflicts without `--wait`.** The command ends at the acknowledgement, and a conflict may come from a request that another gateway takes later in the same epoch. To know is to wait.
- **A party with its own id that a corrected filing leaves out.** [Other filings may use that id](withdrawals.md#what-stays), and their bodies may be the same.
