# Placing before sampling

**The problem.** Three quarters of all proposals were made in the first sampling, among the new mentions of one
name: ten a mention. Each mention was annealed, then visited greedily, then again because its entity had
grown, and then its entity was tried for splits. Most names are one entity, and every visit but the first
only confirmed that.

Now the mentions of a name are placed in one pass, each among the entities that those before it formed.
Only a mention whose best place wins by less than 4 nats waits, and is annealed.

300,000 ordinary mentions under one model; the trials were changed constants, not committed. Counts are exact.

| | precision | F1 | proposals a mention, all rounds |
| --- | --- | --- | --- |
| anneal all, then settle all (`fc80200`) | .9698 | .9601 | 11.3 |
| place in any order | .9676 | .9589 | 4.9 |
| the shortest summaries first | .9662 | .9581 | 5.1 |
| the longest first | .9683 | .9593 | 4.8 |
| that, then visit every mention again and try every split | .9690 | .9598 | 6.5 |
| those with the most telling name, birth date and identifier first | .9691 | .9598 | 4.7 |
| **that, and a mention in doubt waits** (`568e187`) | .9701 | .9602 | 5.0 |

We had guessed that a second look would mend a bad first pass. It did not: once a vague mention has
drawn a father and his son together, no single move parts them. What works is to let the mentions that can
tell them apart found the entities, and to make no doubtful move early.

Then we stopped annealing mentions that had no place at all, which leaves 4.6 proposals a mention. The
public sets moved by no more than their noise.
