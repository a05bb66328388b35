# Sealing a large entity into a few summaries

**The problem.** A day's mentions fall on entities in proportion to their size, so nearly every
entity of more than 30 mentions is touched every day. If touching an entity means reading its
mentions, a 3% day reads a large share of the corpus, and an entity of 5 million mentions does not
fit one worker's heap.

**What we built.** Past a number of parts, an entity's mentions are folded into at most eight sealed
sub-entities. Each is one summary, and its handles go to pages that stay where they were written.
Each part joins the sub-entity that it gains most with, unless no gain reaches 3 nats. So the seams
lie where the entity is weakest, and later evidence can still part it there. A merge of two giants
moves summaries, and then tells the smaller one's pages.

**The trade-off** is that a sealed mention cannot move alone. We expected that to cost accuracy over
many days, and began with a generous 48 parts. It costs nothing that we can measure:

| sealed past | from scratch, 400,000 | historical_50k | ten days on 150,000: overall | joined or split |
| --- | --- | --- | --- | --- |
| 48 | .9485 | .9675 | .9525 | .8184 |
| 20 | .9485 | .9676 | | |
| 16 | | | .9524 | .8176 |

B-cubed F1 at commit `c590914`, with `Sealing.MOST_PARTS` changed, on the ordinary profile. We use
20. Most single-mention mistakes are mended in the round that makes them, before any sealing.

**What is still linear.** A summary is exact, so it grows with an entity's distinct values. Reading
and rewriting a giant's row costs that much in each round that touches it. The next step would be to
page a giant's summary by token, so that a day reads only the pages of its own tokens.
