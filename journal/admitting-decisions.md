# Admitting decisions in one order

**The problem.** A gateway judged a decision by the newest snapshot, which lacks the decisions that wait for an epoch. So three nodes made a chain of 16,000 decisions where 10,000 are allowed,
and a Merge was accepted just after a colleague's Different on the same suggestion. Both need an answer before the acknowledgement, and the ingest log has no order across its streams.

## Options

Only the last was built.

- *Refuse in the epoch.* That has the order, but the client has its 200 by then, and nothing that was acknowledged may be dropped.
- *Read the ingest log beyond the snapshot's cut.* It may hold a day's mentions, and two requests at the same moment would still miss each other.
- *Read the audit trail,* which has one order and an entry for each decision. It also has every logged read, and a refused request must leave no entry there.
- *Send all decisions to one gateway.* It would need an election, and its successor would have to learn what waits.
- *A short log of its own in ZooKeeper.* A gateway reads what others have admitted, judges its requests, and appends them only if nobody has appended meanwhile.

## What follows from that

**The snapshot is learned after the log is read.** A gateway trims the entries that its snapshot holds. Another that judged by an older snapshot would miss them in both places.

**An admitted decision may never be stored,** if its gateway dies or the ingest log refuses it. It counts until two epochs after its request has ended, or until a refusal finds the ingest log published in full.
Only its own gateway knows when the request ended. The others wait 30 seconds from when they first read it. So a decision that was never stored can cause a 409 for that long.

**The log needs no third disk.** If entries are lost with two voters, a check is missed, and no decision is.

**`coref serve` keeps no such log.** After a restart it reads the decisions that the last process left in the ingest log.

**Only a decision that names a suggestion is refused as a second answer.** Decisions that disagree are allowed, and the manual says which gives way. Refusing all of them would break programs that rely on that.

## Cost

In a cluster, two more reads and one more write in ZooKeeper for each batch of up to 100 decisions. We have not timed that on a quiet machine.
One thread judges a gateway's decisions, so others wait while it works out whether a suggestion is still made.
