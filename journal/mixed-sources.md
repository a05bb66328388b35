# Mixed sources: weights for each

**The problem.** Rarities and costs were pooled over the corpus. Beside a large register, a small source's everyday words looked rare and
outweighed a different name: one real source had put 2,063 mentions of 48 names into one entity. Its typos also paid the register's price for
relatives. Bounding what a text can earn had stopped the worst in an earlier trial; statistics by source had not been tried.

B-cubed precision / F1 on two thirds of each set's true entities, alone and beside `coref generate --mentions 1000000 --seed 6`. One seed, on a shared, busy
32-core VM, with a scratch script; `bench/accuracy DATA --mix 1000000` measures the same. "After" is `06e2c1f`, and includes other changes to the model.

| | before: alone | mixed | after: alone | mixed |
| --- | --- | --- | --- | --- |
| aminer_authors | .953 / .885 | **.470 / .631** | .960 / .880 | .945 / .871 |
| aminer_long_text | .999 / .325 | **.267** / .422 | .976 / .887 | .979 / .880 |
| historical_50k | .987 / .975 | .994 / **.883** | .985 / .974 | .982 / .969 |
| patstat_companies | 1.000 / .895 | **.842** / .853 | 1.000 / .895 | 1.000 / .895 |
| fec_committees | .772 / .855 | **.718** / .820 | .932 / .932 | .935 / .933 |
| ofac_sanctions | .938 / .821 | .932 / .801 | .971 / .815 | .966 / .805 |
| febrl3 | 1.000 / 1.000 | 1.000 / .989 | 1.000 / 1.000 | 1.000 / 1.000 |

**The options.** We first meant to keep only word frequencies by source. The table ruled that out: historical_50k has no text, and loses
.09 to the register's costs and prior. And a source of 2,379 mentions has 95 in the sample of a million, too few to learn anything from. So each source gets a
sample and a whole fit of its own. The fit did not have to change, and whatever it learns later is by source too.

**What it costs.** Finding the sources takes about a second. If there are several, the corpus is read once more, and each has its own fit and some
hundred kilobytes of model. The mixed runs above took 93 to 102 CPU seconds, against 78 to 85, with the other changes and on a busier machine.

## Telling sources apart

A mention's layout is its set of keys and the length of its context. Words were left out, since they would split one source by subject.

Layouts alone split too much: any optional key is a perfect split, and so are two lists of the same people, which must be fitted together to
learn how they differ. Names tell the cases apart. Let each mention take a random other of its name, and count how often that crosses the split,
where 1 is the rate between random parts:

| split | crossings |
| --- | --- |
| aminer, long texts or patstat against a register | 0 to .03 |
| the best within a generated register, historical_50k, aminer or patentsview | .64 to .90 |
| one set in two forms (the `two_` variants) | .88 to 1.03 |
| FEC, by whether `org` is given | **.10** |

Names alone cut FEC into four sources (.928, from .932) and OFAC into eight. So a split must also explain the layouts better, by two nats a mention,
which one key does not.

**The search failed twice.** EM from the most surprising layout stayed on that layout, and missed historical_50k, whose keys are all optional. Started from a
blur of it, EM drew in the register's barest filings, and missed aminer and patstat beside some registers and not others. We had tried one base, and
thought it done. Now every key is a start too, a layout goes where its mentions' namesakes are, and pieces that share names are joined again.

## Entities across sources

The score must depend on the set of mentions alone. So an entity counts its mentions by source, and two values differ at the costs of the stricter of their sources.
(The costs of the majority [drew strangers](bugs/decisions/decided-pair-draws-strangers.md).) Each source has its own prior, and a name has a weight in each. A link between two is judged by the
larger source, which has more strangers. This is tested for exactness and on single pairs. **It was not measured** on sources that are told apart and yet share many entities.

## Limits

- Sources with the same layouts are one: aminer_long_text beside generated news is not found. Nor is a source of under about 0.1% of the corpus.
- Where layouts overlap, some mentions go astray: a quarter of OFAC's persons, beside the million.
- The search has six constants of its own. None enters a score, but they decide which weights a mention gets.
