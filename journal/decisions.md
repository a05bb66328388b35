# Decisions that hold by construction

**The problem.** "Same" and "different" have to be terms of the score, so that `verify` covers them.
They also have to be obeyed by the first snapshot that holds them. A large weight gives the first and
not the second. The search proposes by shared keys, and the two mentions may share none; a mention of
a large entity is sealed, and cannot move alone; and a chain of decisions may need many moves at once.

**The term.** Each mention's summary carries one end of a *tie* for each decision in force. An entity
with both ends gains 10^10, or loses it: ten million nats. A much larger weight would take the score
past the integers that JavaScript holds after a few thousand decisions; this one does after 900,000.

**Making it hold.** We considered three ways, and built the last.

- *A tie as a key, left to the rounds.* No new stage, but only likely: an entity offers itself to its
  eight best candidates, the rounds stop when they gain little, and sealed mentions stay sealed.
- *Never sealing a decided mention.* A giant's row then grows with its decisions, and a mention that
  is sealed already still has to be fetched out.
- *Lifting.* After the search, the mentions concerned are taken out of their entities as a revision
  would be, and start in groups that obey every decision. The search after that is greedy or cool, and
  no move that breaks a tie gains, so it cannot undo them. A revocation is the same step with fewer ties.

That argument needs every tie to be whole or harmless at all times. One that waits to be mended could
pay for a move that breaks another. So a revised mention, which starts alone, loses its ties until it
has been lifted, and a "same" that is contradicted has none.

**Contradictions** are a matter of the decisions alone. Every "different" is in force, since a false
merge does the greater harm. Each "same", the oldest first, is in force unless it would join the two
ends of a "different". All decisions lie on one shard, the *docket*, so a chain is followed by reading
rows and not by an exchange for each link. People make them, so one shard has room.

## Measured

A million generated mentions, 30% of them of one company, in `coref serve --threads 3` on a busy
32-core Xeon VM at 2.3 GHz. The commands are at the top of [`bench/analysts`](../bench/analysts).

**Do the other mentions follow?** `bench/analysts URL CORPUS correct` makes one decision on each of 200
false merges and 200 false splits. All 400 were obeyed in every run. The table counts the cases in
which each of the two parts also stayed whole, so that one decision mended all of it. It is of
`98070eb`, with one line changed for the second and third rows.

| after lifting | false merges | false splits | score, against the first row |
| --- | --- | --- | --- |
| two starts, one round | 110 | 160 | |
| two starts, rounds as in any epoch | 109 | 161 | +31 nats |
| only the start with the old entities intact | 104 | 162 | -220 nats |

We expected the second start, with the old entity in pieces, to matter much more: from the intact one,
the second mention of a "different" sits alone, and no single move brings it its kin. It costs a few
lines and finds a better score, so it stays. In the other cases we take it that the model does prefer
to move the one mention; the analyst then decides again. Further rounds bought nothing. With them
(at `b84db58`) an epoch with one decision had 20 to 27 stages. With one round it has 15 to 19, and takes
0.15 to 0.4 s, also in the giant (1.2 s for the first after a start).

**What failed.** The first version (`02f30ee`) had no limits. A chain through 30,000 random mentions
made epochs of up to 36 s, all on one worker and growing with the chain, so some chain would have
filled its heap and stopped the epochs for good. Now the mentions that "same" joins can have 10,000
decisions, and one more is revoked with a reason. A cut whose rulings concern too many mentions, or too
many bytes of entities, is [taken in passes](epochs-that-cannot-succeed.md). With a heap of 500 MB, a chain of 9,988
(`bench/analysts URL CORPUS chain`) made epochs of up to 18 s, and one more link costs 5 s.

**Decisions on huge entities.** The checker's analysts drew mentions from several entities of 45 MB, and epochs stopped for over nine minutes, twice by
different routes. Regroup unpacked all connected entities at once and searched them twice, which killed executors; and annealing from pieces moved whole
sub-entities, whose millions of values overflowed the index's stage. Our first remedy (`3792120`) only changed when a pass is halved. That was the wrong
place: one decision cannot be halved. Now the work is bounded where it is done. Regroup samples only the smallest entities, up to a limit in bytes, and treats
each of the others alone and as one block. The price: "different" inside an entity of over 6 MB expels one mention, and leaves it to the following round to move its kin.

That was still not enough. With the same seed, a decision touched entities of 5,003 and 2,429 wide filings, and the ordinary search merged them. Rewriting 1.9 million values in the index
overflowed its task in every pass that held such a decision. The same limit now holds for the search: a published entity of over 6 MB does not move. Indexing an entity's values by the
mention's shard would lift the limit, but a narrowed search would then have to ask every shard.

**The main job** runs no further stage unless an epoch has rulings or revises a decided mention. We
timed `b84db58`, which also has [the feed of changes](the-feed-of-changes.md), against itself with
`b84db58`, `02f30ee` and `7b45ab2` reverted: `coref serve --threads 8` on 8 CPUs of an idle 32-core AMD
EPYC VM, and `coref bench --url URL --total-cores 8 --mentions 1000000 --days 10 --queries 200
--warm-up 1 --no-verify`. Medians and ranges of three runs:

| | without | with |
| --- | --- | --- |
| ten days, seconds | 16.0 (15.5 to 16.3) | 16.5 (15.7 to 17.1) |
| the service's CPU seconds, base included | 360 (339 to 380) | 354 (352 to 371) |

Three runs cannot tell those apart, nor rule out 3%. An epoch that does have decisions runs about 7 to 11
more stages, and where analysts are at work that is every epoch. The first of them could ride on the
search's own; that is not built.
