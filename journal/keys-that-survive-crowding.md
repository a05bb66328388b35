# Keys that survive crowding

**The problem.** On 300 nodes, with a billion mentions of an independent register, .088 of recall went to pieces that the model would have joined.
[Our own trial](recall-in-a-vast-corpus.md) had put that loss at .01 to .03.

## Measuring it

[`coref search-loss`](../docs/corpus.md#coref-search-loss) draws whole true entities, and joins their pieces while that gains. Finding the sample in a
generated corpus of 96 million takes 6 s on four cores (15 CPU-seconds; a billion should take ten times that), since only the casting is computed.

The trial is still a cut of some family names. But it now chooses them before writing any mention, so a billion takes 13 CPU-minutes, once. It loads them in twelve epochs. And it can leave
attributes out, which was what mattered: our generator's mentions are too rich. With `-Dwithout=identifier,email,phone,org,associates`, the *weak register*, recall
is .80 and the loss .07, much as on the real nodes.

Recall lost to the search at `8838972`, by how many entities hold the rarest key that the two pieces share (`bench/vast/run X 1000000000 500`):

| | 1-8 | 9-24 | 25-512 | more | no shared key | all |
| --- | --- | --- | --- | --- | --- | --- |
| as generated | .012 | .005 | .011 | .002 | .012 | .042 |
| weak register | .013 | .014 | .030 | .004 | .010 | .070 |

Reading the missed pairs gave three causes.

1. **Too few of a mention's values were keys.** Two pieces shared a city or an employer, but each had five heavier values. All that they shared in the index was the crowded name.
2. **Every key had the family name in it.** The sample cannot vouch for a rarity beyond 11 nats, so at a billion every value counts as crowded. One typo, or a second family name, then spoiled all keys.
3. **A good candidate hid a fair one.** A candidate with under a quarter of the best one's votes was dropped. So a mention that connects two pieces joined one, and the other never heard of it. That alone was .006.

**Our wrong guesses.** We had blamed the cap of 24, the eight offers, the stopping rule, and entities that never look again. A stopping rule 200 times as strict changed nothing. With better keys,
probing by all rare keys at every change won .001 for half as many offers again.

## Compound keys, or longer lists

A crowded key can be narrowed when it is written, by a compound key. Or it can be narrowed when it is read: list 64 holders, return them all, and let the votes of several keys intersect
them. We built both (`c80c3e4` has the second, as `-Dwide=true -Dcap=64`). These rows are of a third of the cut, and of one name on a million mentions.

| recall lost, and pairs a mention | weak register | one hot name |
| --- | --- | --- |
| before | .062, 24 | .054, 30 |
| longer lists, with few compound keys | | .037, 98 |
| **compound keys** | .026, 16 | .022, 34 |
| both | .024, 53 | .018, 129 |

Compound keys make fewer pairs than before, and longer lists add little to them for three times the pairs. We did not build a sketch of each holder's other values in the posting. It would rewrite
a crowded row whenever any holder changed, and most pairs that it could rank already share a compound key.

**How much of the name.** With six values a mention, on the whole cut as generated, the loss was .025 with the family name and an initial, and .022 with two initials or with one. But a cut by family
name flatters keys without it, since their other holders are missing. So only whole values that the model does not list get the initials, and words get the family name, which cost .0004. A second cut, of everybody with
one pair of initials, checks those keys at their true crowding. The key of the heaviest value alone won .005 in the cut; neither cut shows how crowded it really is, so it may win less.

| further steps, on the weak third | recall lost | offers a mention |
| --- | --- | --- |
| compound keys, after [attaching first](attach-first.md) | .022 | 8.3 |
| sixteen offers if no candidate stands out, and the name with its middle initial | .019 | 8.9 |
| two values with the name less its last word | .016 | 8.9 |
| five offers, not eight, if one does stand out | .017 | 8.4 |

## What did not pay

Candidates that share only a common value and a name are 37% of all offers, and under 2% of the edges. But those edges are the recall that we were after.

| on the weak third | recall lost | offers |
| --- | --- | --- |
| such a key's vote counts 0.4 | +.005 | -23% |
| no second probe by such keys (`61ade64`) | +.001 | -13% |
| the floor of votes only for keys with a name in them | +.0005 | -2% |

The second was landed beside a change that skips the *first* scoring of such candidates. Each was harmless alone. Together they cost .01, and no test noticed: the trial did. We kept the other, and removed the mark on keys.

## The outcome

`bench/vast/run X N K`, one run each, on a shared machine of 32 cores. *Before* is `8838972`. *After* is `0b2af50` without the mark on keys; a last change, six values where all are common, moved the weak third by .0002. So it includes attaching first and a new model.

| N, K | recall lost to the search | precision, recall | offers | rows of the key index a mention |
| --- | --- | --- | --- | --- |
| `96000000 200` | .038 to **.011** | .974, .911 to .972, .947 | 3.6 to 6.4 | 3.0 to 5.3 |
| `1000000000 500` | .042 to **.013** | .975, .908 to .968, .945 | 3.8 to 7.0 | 2.6 to 4.9 |
| the same, weak register | .070 to **.025** | .961, .799 to .938, .850 | 4.8 to 9.3 | 1.8 to 3.4 |
| `1000000000 0`: one pair of initials | **.015** | .957, .944 | 9.0 | 5.0 |
| `20000000 1 0.25`: one name, 5 million | .091 to **.028** | .983, .693 to .961, .791 | 6.0 to 11.1 | 0.8 to 3.1 |

**What it costs.** The key index has about twice the rows: some 20 bytes a mention more in each copy, counting five for a key. The stages in memory take 78 to 85 µs a mention, where they took 54 to 67.

And precision. A weak search hid the model's false merges along with its true ones. On the weak register the new keys alone cost .005 in the third of the cut; the fall of .023 on all of it includes the new model, and we have not told the two apart.
Of the real sets (`bench/accuracy`, tuning part) none moves by more than .003 of F1, but aminer's five commonest names fell from .82 to .80 with the first of these changes, and are at .77 now.

**What is left.** The weak register misses the aim of .02. Much of the rest gains under 2 nats, among hundreds of namesakes. The remedy that we did not try is a key index that
divides a row by more of the name when it overflows (dynamic blocking), and so goes by true counts and not by the sample's.
