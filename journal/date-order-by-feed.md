# The order of dates belongs to a feed

**The problem.** A register writes the day first. A new `--source` with the same columns writes the month first. None of its 349 people with an ambiguous date was found by birth date, and no refit came.
A refit would not always have helped: two feeds of the same people are one source, which had one order.

**Options for the search.**

| option | fault |
| --- | --- |
| Always take both readings | It finds strangers in every register that keeps to one order |
| Take both while a flag in the snapshot says that a new feed has come | The next refit clears the flag, although a small feed is still missing from its sample |
| Index the reading that the model chooses | The index would have to be rebuilt at each refit |
| **Take both, less the feeds that are known to use the other order** | Chosen. It needs no state, and is right from a feed's first row |

A date with two readings is indexed under each, as before, and again with the hash of its feed. A condition counts an entity's values with the reading, less those of the feeds that rule it out. That is four more terms for such a date, and none for any other.

**The model** learns an order for each of up to 32 feeds of a source, from five decisive dates. Three contrary ones make a feed mixed, which rules nothing out.

**The refit.** Counting every unseen prefix as a new source would refit for each day's file of a sender who names it by the date. So only a birth date that contradicts a steady order counts as unfamiliar. After the refit its feed has an order or is mixed, so it cannot ask again.

**Left.** A feed that changes its order under its old prefix is searched in the old order until that refit.
