# Rejecting candidates without reading them

**The problem.** [More keys and more candidates](keys-that-survive-crowding.md) raised recall in a large corpus, and made scoring half of the search's time in a day.
A mention made nine offers, and each had the candidate's row read, unpacked and scored. Most went to an entity that shared one key with it, and [about 1% of those gain](attach-first.md#where-the-offers-go).
Dropping them all loses attachments, so we looked for a way to tell the hopeless ones at the blocking index.

## What we built

**A signature beside each entity in the blocking index** (`52e25f1e`). It is three bytes: the set of the names' initials, and small hashes of the year and month of birth and of the identifier.
The index's shard counts the ways in which two signatures differ, and the candidate needs more or rarer shared keys for each. So a mismatch is never a veto: a mention with a mistyped
birth date still finds an entity with which it shares an address and a phone. A field is left out if the entity holds rival values of it, or if the model has learned that a conflict in it costs little.
Signatures only guide the search, and are in no score.

**Fewer trials of parts** (`b449c302`). Where two close entities do not merge, scoring also tries to move a part of one to the other, which unpacks all of their parts. It now skips entities that
are firmly held together, and moves of more than four parts, or of the larger half of an entity. Likewise an entity whose size passes a power of two is sampled again only if some mention is loosely held.
The same commit weighs a mismatch more beside a candidate that stands out.

## What we measured

    ./coref generate --mentions 1000000 --seed 1573 --out c; bench/search/run c 10 6 32

That is the search alone, with rows in memory, over ten days. One run each, on a shared 32-core AMD EPYC VM at a load of 40 to 130: counts and accuracy are exact, and times are good to a tenth at best.

| for a day's mention | offers | entity rows read | µs: scoring | all | B-cubed precision, recall | where days join or split |
| --- | --- | --- | --- | --- | --- | --- |
| before (`cffe9b89`) | 9.3 | 7.7 | 72 | 147 | .9701, .9592 | .9180, .9058 |
| signatures (`52e25f1e`) | 5.2 | 5.7 | 50 | 126 | .9697, .9601 | .9172, .9050 |
| **and fewer trials of parts** (`b449c302`) | 4.7 | 5.5 | 37 | 108 | .9689, .9597 | .9168, .9033 |
| lost: a key with over 12 holders gives no vote across a mismatch (`90659e19`) | 4.6 | 5.2 | 35 | 101 | .9685, .9593 | .9159, .9023 |
| lost: a clear candidate is not scored before its owner does (`3c72c1fb`) | 4.7 | 5.5 | 34 | 103 | .9689, .9598 | .9202, .9053 |

Signatures raised recall, and the loss in pieces that share a rare key fell from .0027 to .0019. We believe that strangers had been taking the places of the right candidates among the best five.

## What it costs

- **Precision fell by .0012, and F1 by .0003** (.9646 to .9643). Where a day joins or splits old entities, F1 fell by .002. Most of that is the second commit, which leaves some false merges unsplit. It saves about a seventh of the search's time.
- An entry of the blocking index has eight bytes, where it had five.
- On the real sets B-cubed F1 moved by .001 at most, and pairwise F1 by .004 (ofac_sanctions, downwards). The variant with five common names alone fell from .795 to .789. [All rows](../bench/results/accuracy/570ecca.txt).

## What lost

**No vote from a common key across a mismatch** saved 4% of the offers. Run beside its parent it took 101 µs against 104, and it cost .0004 of both precision and recall. Recall comes first, so we removed it.

**Attaching without scoring first.** The owner computes the exact delta anyway, so a candidate that stands far out need not be scored before. That skips 0.4 scorings a mention, but the entity's row is still read
to see whether it has room. Beside the same code without it, a day's mention took 103 µs against 107, at the same accuracy overall and a slightly better one where days join or split. That is about 1% of a day on a cluster,
for a special case in two stages, so we removed it. To build that commit, write `FixedPoint.NAT` for its one `Model.NAT`.
