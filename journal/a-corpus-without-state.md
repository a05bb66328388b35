# A hard corpus that keeps no state

All figures are from a 32-core Xeon VM at 2.3 GHz that was busy with other work.

## The problem

Each prototype scored far better on its author's generator than on anyone else's (.98 against .83 for
the first). So this one was written without reading the model. It also has to give any slice of 3
billion mentions on a one-core node, which rules out the usual way: make a population, then sample it.

## The design

Every fact is a hash of the seed and of whom it is about. The difficulty is that what makes a register
hard is relations, and a hash gives none. So the unit is a *circle*: a family, its partners and its
companies. A filing draws a circle by a Pareto law and names some of its members. Relatives then share
addresses, and associates really are in the filing, with no table. Outside directors and formation
agents tie circles together.

Filings differ in length, so mention i cannot be found by division. We cut each day into blocks of 40
mentions that no filing crosses, and walk at most one block. The same walk gives the truth of an id
without a file, and ids are plain counters that tell nothing.

Random draws cannot promise that a day joins or splits anything, since nobody knows what the base
happened to say of an entity. One place in each block is therefore kept for planted cases. The price is
that 2.5% of the base is made to mislead, so no resolver can score 1 on the base alone.

No other design was built.

## What the first version got wrong

The tests of the promised properties (`CorpusTest`) failed on three guesses. Days had 81% old entities
instead of 75%. The hot name got 23.7% when asked for 25%. Only 8% of the mentions at 100,000 shared a
name with another entity, so one person in five now takes a name from a pool that grows with the corpus.

We had also believed the value spaces large enough. They cannot be tried at 3 billion on one machine,
but colliding pairs grow with the square of a sample. `WorldTest` counts them among 2 million circles and
**extrapolates** to 500 million entities
(`mvn -pl corpus -am test -Dtest=WorldTest -Dsample=2000000 -Dsurefire.failIfNoSpecifiedTests=false`):

| other entities with the same, on average | first version | now |
| --- | --- | --- |
| person's name | 3,554 | 3,554 |
| name and town | 29 | 29 |
| name and birth date | 0.26 | 0.26 |
| name, birth date and town | 0.0015 | 0.0015 |
| name and employer | 5.8 | 0.0003 |
| mobile phone | 0.089 | 0.010 |
| landline | 0.19 | 0.010 |
| email | 0.10 | 0.011 |
| company's name | 5,799 | 0.34 |
| company's email | 1.8 | 0.0000 |

The lower rows were unfair: a domain has one owner, and a registrar refuses a name that is taken. Above
1.2 million mentions, company names now gain a distinguishing word. The upper rows are as the world is,
and we kept them. A model that trusts a common name with a birth date, or with a town, will be right at a
million mentions and wrong at 3 billion.

## Speed

The aim was 150,000 mentions a core-second, and we missed it: about 120,000, with the JVM's start and the
writing of JSON included (3 million in 25 CPU-seconds and a heap of 64 MiB, at a load average of 50 to
90). `coref generate --mentions 3000000000 --part 500 --parts 1000 --days 0 --threads 1`. That is 60
times the rate at which a node is meant to resolve, so we left it.

## Evaluation

Two radix sorts of hashed ids stand in for hash tables, and the file is read a second time to name a
line at fault. Two of 20 million ids have the same 64-bit hash about once in 100,000 files, and would be
refused as repeated. Scoring 3 billion mentions needs more than one process, and is not built: the sums
add up over any partition by entity, and the truth needs no file. (It was later: [`coref evaluate-shares`](../docs/corpus.md#coref-evaluate).)
