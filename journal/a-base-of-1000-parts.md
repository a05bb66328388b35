# A base of 1,000 parts

**The problem.** On 32 real nodes [a load took 27 minutes](engines-on-real-machines.md#the-changes-did-not-make-it-faster), and its epochs shrank and grew dearer. The full size can be run only once.
So we read the load's path for what grows with the number of parts, and measured on samples of a generated corpus of 3 billion. All figures are of **one run each**, on a busy 32-core VM. None is of 1,000 real clients.

## Too many names counted as hot

A client spreads a hot name over the whole load, which divides each of its entities among the epochs. It counted names by their key in the order, which for a company is the sound of its first word.
The limit was 20,000 mentions in the base, or 64 in a part. Of a million mentions drawn from 3 billion, those limits spread **13% at the share that 96 million allow, and 33% with 1,000 parts**.
That is one cause of the epochs that grew dearer.

It now counts whole names, with at least 100 in a part. Persons' names that only sound alike may have eight times as many, since they share just a blocking key.

What spreading costs was measured with `coref serve` on 2 million mentions (seed 902), by lowering the old limit to 64, which is about the share that 1,000 parts had.

| | hardly any name spread | as with 1,000 parts before |
| --- | --- | --- |
| the service's CPU, s | 211 | 246 |
| scored pairs; edges, millions | 2.6; 0.20 | 3.9; 0.49 |
| MB sent; written | 1,978; 922 | 2,281; 1,040 |
| B-cubed F1 | .9635 | .9627 |

Common first words now make the order uneven. So a client paces itself by the share of its lines, and no longer by the share of the keys. Parts that are very unlike each other are then a little out of step.

## One name on 5 million

A tenth of them come in each epoch, and all go to the one shard that has the name's list. With 512,000 in an epoch, that shard's task was charged 440 MB, and the others 192 to 201.
At a real node's share of other mentions we calculate 320 to 400 MB, against a limit of 377 to 396. Past that limit, the epoch is thrown away near its end and done in halves.
Most of the charge was 40 bytes for each empty row of the index of terms. Rows that come in order are now written out with no copy and charged 24. The same task then had 369 MB, which would be about 280 on a real node.

## Fewer unlikely pairs

On 64 real nodes, a mention had 6 pairs and 1.3 scored ones in the first epoch, and 19 and 3.3 in the fifth. They grow with the blocks, also when no name is spread. A scored pair sends 240 bytes.
We logged a sixteenth of the scored pairs in the second and third of ten epochs of 30 million mentions.

| pairs that share one key | share of all scored pairs | of their bytes | of the edges |
| --- | --- | --- | --- |
| all | 84% | 79% | 14% |
| whose signatures differ in the year, the month or the identifier | 19% | 26% | 0.15% |
| that each have an initial of their own, and no date or identifier in common | 17% | 18% | 0.46% |
| with under a quarter of a vote, of the rest | 16% | 11% | 0.87% |

So the signature tells far more than the votes do. A base now counts two mismatches for the second row and one for the third. A key of more than eight holders pairs no entities that surely differ.

| ten sorted epochs, inference alone | pairs a mention | scored | their bytes | B-cubed recall | F1 |
| --- | --- | --- | --- | --- | --- |
| 1.9 million cut from 500 million by `bench/vast/Cut.java`, before | 8.4 | 1.51 | 420 | .9493 | .9608 |
| **now** | 4.4 | 1.11 | 287 | .9491 | .9607 |
| two mismatches for the initials too, and four holders | 3.5 | 1.01 | 259 | .9486 | .9605 |
| also no doubtful pair from a larger block, and no weak one for three mentions or more | 3.1 | 0.86 | 208 | .9479 | .9603 |
| 600,000 `ordinary`: before, now | 9.6, 5.2 | 1.31, 1.05 | 354, 274 | .9624, .9620 | .9670, .9668 |
| 500,000 `mixed`: before, now | 8.6, 4.9 | 1.30, 1.08 | 468, 387 | .9410, .9405 | .9546, .9543 |

Selecting and scoring take a quarter less CPU on the cut, which is 5% of inference. Real nodes also pay for the bytes, and for reading each old candidate from the disk. Days pair as before; we did not try them with this.

## Smaller changes

| change | gain |
| --- | --- |
| A base's waiting mention counts as three times the bytes that a stored one has in all copies, and 5 to 10 KiB. It was always 10 | By calculation, 3 million mentions on a disk of 8 GiB take 11 epochs for 16 |
| The listing of the few blobs is fetched only when it has changed. Each request to an empty service asks for it twice, and it has an entry for each survey | By calculation, with 1,000 parts the voters would have sent 5 GB of listings during the first epoch |
| The pass that completes a base searches until it is settled | On three nodes, two further epochs of 48 stages and 20 s became 12 further stages |
| The workers of an empty cluster of 256 shards or more warm up when they start | With the limit lowered for three nodes, the first epoch's stages took 28 s for 41. The second's took 25 for 30, so a third of that is the machine |
| A client sends an epoch's lines over a third of the last epoch's time | **Not shown.** On real nodes the first stage, beside all the ingest, took 15 s with the mean core idle for 7. Three local nodes have no such idle time to fill |

## The sample at that size

At billions, each surname block of the sample is cut to 400 mentions by whole names. We feared that the fit would then never see an entity's other spellings.
So we scanned 2.1 billion mentions for the entities of a few blocks, and fitted three models to 2,400 to 4,000 of their mentions each, with the rest of the sample unchanged. On the cut of 500 million their F1 was .9621 to .9623, against .9608. The fear was unfounded.

## Tried, and not kept

Both were patches of a few lines, run outside the repository. Their dense cut is `bench/vast/Cut.java FOLDER 300000000 250 0`, loaded in ten sorted epochs.

| | on 2 million, `serve` | on the dense cut, inference alone | why not |
| --- | --- | --- | --- |
| Order persons by their two initials first. "J. Smith" then meets "John Smith" in one epoch | CPU 205 s for 211, 1% fewer bytes written, F1 .9638 for .9635 | 51 µs for 56, half as many pairs with an old entity | The order gets so uneven that a spread name's share of an epoch would vary by a sixth |
| Score no candidate under a quarter of a vote, nor under three eighths for an old entity | | 53 µs for 56, a fifth fewer pairs, recall .9493 for .9499 | Too little for the recall |

We had expected much more of the initials, since they leave a third as many pieces of persons in other epochs. But the pieces are formed and merged either way, and only the epoch differs.
