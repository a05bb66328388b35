# Crowds of strangers

**The problem.** The run on 500 nodes had one entity of 1,760 people. The testers then made entities of 150 to 4,000 strangers from small inputs. `verify` passed, since the model preferred them, and F1 hardly moved.
The cause was always of one kind: evidence is priced by a sample, and then added up as if its parts were independent.

So we asked of each factor what a stranger gains from an entity of 10, 1,000 and 100,000 strangers (`CrowdsTest`). It was written after the first fixes, and found the faults marked * below.

## What each change gives

The first five rows are the model without that one change, against the model with all. The others are the runs before and after the change, of which the testers' are 215 and 57. Figures are B-cubed F1, and the most true entities in one entity, from one run each.

| change | what it gains | elsewhere |
| --- | --- | --- |
| compound names, and a middle name's origin | 200 people in one, to 3 | ofac .8615 to .8609 |
| repeats that chance explains | 3,961 to 6; F1 .831 to .940 | aminer .8944 to .8930 |
| phrases | standard wording: 156 to 6; `text` with a hot name: 11 to 6 | aminer .8916 to .8930, its long texts .9420 to .9466 |
| no pairs of short texts among over 50 namesakes | `text` with a hot name: 48 to 6; F1 .911 to .933 | aminer is the same |
| a higher chance level among many namesakes | aminer's long texts .9414 to .9466 | aminer is the same |
| contacts counted by their bearers | namesakes at a new address: 215 to 7; one office: 57 to 1 | fec .9382 to .9386, ofac the same |
| a floor for the cost of unrelated names | one office, before it is counted: 23 to 5 | ofac .8631 to .8617, historical .9743 to .9738 |
| an agent's address as one value, and a firm named after its owner | `ordinary`, a million with a hot name: 44 to 9 | not measured apart |
| identifiers counted by birth dates too | `news`, a million with a hot name: 3,467 to 31 | |
| "abd" always, rare compounds, origin, and the Arabic script | the "Abd" slice: 2,398 to 33; F1 .815 to .876 | not measured apart |

## All together

| | before | now |
| --- | --- | --- |
| aminer_authors | .8898 | .8890 |
| its long texts | .9452 | .9455 |
| five of its names | .8060, with 59 people in one | .8824, with 8 |
| fec_committees | .9377 | .9386 |
| historical_50k | .9743 | .9738 |
| ofac_sanctions | .8631 | .8609 |
| patstat_companies | .9156 | .9156 |
| tagged Reuters news | .9509 | .9507 |
| febrl3 | .9998 | .9998 |

No variant of `bench/accuracy` that we ran lost over .003. The nearest are a few days of Reuters (.950 to .9475) and aminer as two sources (.8688 to .8672).

On ten seeds, the worst entity has at most 4 people with a compound name, 13 with common values, and 7 with standard wording or an address in texts.

A million generated mentions, with one name on 30% (seed 7), have at most these true entities in one entity. They were measured on builds between the first and the last change.

| `ordinary` | `text` | `skewed` | `mixed` | `households` | `identifiers` | `series` | `news` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 11 | 13 | 11 | 13 | 9 | 9 | **31** |

The largest entity of `skewed` has 99,542 mentions, where a tenth of the million is planted.
The "Abd" slice is the 1.98 million mentions of those family names among 1.5 billion, under a model that was made for all. Its worst entity has 33 people; the testers had 1,109 with the old model. Precision is .926 and recall .831, for their .669 and .778.

**The cost.** `resolve` of 100,000 `ordinary` mentions took 42.2, 41.6 and 35.6 CPU-seconds before, and 44.9, 41.4 and 31.9 after, in alternating runs on a very busy machine. Each mention's summary has two or three more bytes if its name is ambiguous. The table of holders has six more bytes for each contact, and a quarter of the mentions add a sketch for each. Neither was measured on a cluster.

## What lost, and our wrong guesses

- **Counting an entity's distinct values,** as the testers' patch did. Typos give a giant as many as a crowd has, and in their run the slice's largest entity fell from 6,777 mentions to 3,400. Entropy weighs values by their repeats, and that entity has 6,500.
- **Logs in steps of 1/64.** Times the repeats of 100,000 mentions, one step was worth thousands of nats, and one stranger in seven gained by it.*
- **Lists and texts were at first nearly exempt,** for the sake of prolific authors. A stranger then gained from a crowd of a thousand.* They are now judged as single values from some hundreds of namesakes on.
- **We guessed that phrases would mend the addresses in texts.** Pairs of words made it worse: 471 people for 136, and aminer lost .007. Runs of three words with a higher chance level still left 81. What remained was a town or a street, which had counted as a token already and then once for each pair.
- **No topics for a mention with an address,** the testers' patch, was not taken. It does nothing for notices that have only text.
- **A floor of a half** for unrelated names cost ofac .0034 in the testers' run. We took a fifth.
- **The compound names of the sample alone** mended "Abdel Rahman", and left 2,398 "Fatma Abdel Aziz" in one entity.
- **An initial as half of a compound** cost two sources of authors .004: an initial that recurs is that of one much named person.
- **The fit took all bearers of a name for one person** if each had a firm named after the family.*

## A prolific party is no crowd

Entropy alone [split a director](bugs/accuracy/prolific-namesake-falls-apart.md) with hundreds of addresses and companies. `ChanceRepeats.doubt` now scales the term. Each repeat of a birth date or an identifier first pays the log of the name's bearers over twenty, so a year of birth vouches for nothing among thousands of namesakes. If half a nat for each of the entity's mentions is left, the term is gone.
We did not count the mentions that merely have a code: a crowd has those too.

| the director's entities | 0.4.0 | entropy alone | now |
| --- | --- | --- | --- |
| 1,000 filings, 30% dated | 1 | 2 | 1 |
| 5,000 filings, 30% dated | 1 | 143 | 1 |
| the same with a unique name | 1 | 139 | 1 |
| 1,000 filings, 5% dated | 1 | | 2 (970 and 30) |
| 1,000 filings, undated | 1 | | **2 (502 and 498)** |
| the same with a unique name | 63 | | 63 |
| 5,000 filings, undated or 5% dated | 200 | | 200 |

Without dates he is still split (`undated-director-falls-apart`), and in one row where 0.4.0 kept him whole. We guess that the fit takes his own addresses for the values of many namesakes. Removing the term would give that row back, and the entity of 3,961 strangers with it.

F1 went from .889 to .890 on aminer, and stayed .861 on ofac and .974 on historical. On 300,000 generated mentions with a hot name, `ordinary` stayed at .9434 and `skewed` went from .9475 to .9472; their worst entities have 7 and 8 people, for 6 and 8. The runs of a million and the "Abd" slice were not repeated.
A summary with an ambiguous name has about two more bytes.

## Stored models

Each change is either a list that an older model lacks, or asks for `IdfKeys.CROWDS`. So a model of format 37 scores as it did, and an export of 0.4.0 verifies.

An upgrade fits a new model and moves no mention. A refit after every upgrade would move some in every corpus. So the rebuild counts the entities that have no room for another sub-entity, and of which over 20 mentions would be better apart. If there is one, a refit is owed. In `upgrade-parts-an-old-crowd` the worst entity goes from 156 people to 6.
The restore of an export keeps every id, as it promises, and so owes none.

## What is left

- **Namesakes in news** (`news-joins-namesakes`). 28 people with one full name, and nothing but articles, look like one much named person. The fit has no dates to count them by. `coref bench --quality` fails on `news` for that, and its days end .008 below resolving from scratch (one run of 100,000). The entities that days join or split are no longer behind there: .850 for .842.
- **A chain of 200 addresses** is now kept whole if two of its sampled filings give a legal form. Without any it is still [the same bytes as a role](the-last-known-wrong-answers.md#no-fix).
- An address inside a text is known only as a phrase, so one that the sample lacks stays rare. A contact that one giant gives far more often than a crowd does is not listed.
