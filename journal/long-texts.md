# Long texts, and people who are much named

**The problem.** On text alone, the paper's own task, the model merged all namesakes or none. Each shared word earned its weight once. Two
texts share few words, so nothing began; and a large entity holds all words, so once it began nothing stopped it. A frequent name was also
taken to have many bearers, so a public figure fell into a hundred pieces. An earlier trial had found what works within one name: the sum
over pairs of the TF-IDF cosine less its chance level, less a term in n^1.5 (aminer_long_text from .41 to .91).

All figures are B-cubed unless they say otherwise, one seed, on a shared, busy 32-core VM.

## The sets

We had no labelled news. So beside `aminer_long_text` and the generator's `news`, we made five sets of real prose from the titles and
abstracts of patentsview_inventors, with `bench/text-sets.py`. They have no attributes. (Our copy of "inventors" kept `doc`.)

| set | mentions | is |
| --- | --- | --- |
| inventors | 133,537 | patentsview without its attributes |
| much named | 15,362 | 2,500 assignees, each as a person with a name from historical_50k, and up to 600 patents |
| namesakes | 11,017 | the labelled inventors, eight to a name |
| snippets | 11,017 | the same, cut to 50 words |
| one name | 11,017 | the same, all 400 under one name |

## Where it stands

Precision / recall / F1, before (`f378582`) and after (`fd0ff1b`). "After" includes the changes to names of the same days. The held-out third
of the true entities was scored only once, at the end. Its mentions are resolved with the others,
so it tests our choice of constants, and not other kinds of text.

| | before | after | held out: before | after |
| --- | --- | --- | --- | --- |
| aminer_long_text | 1.00 / .19 / .325 | .98 / .81 / **.887** | .547 | **.905** |
| inventors | .91 / .82 / .864 | .90 / .94 / **.919** | .853 | **.905** |
| much named | .99 / .62 / .765 | .98 / .99 / **.985** | .631 | **.946** |
| namesakes | .89 / .49 / .636 | .84 / .75 / **.793** | .643 | **.793** |
| snippets | .88 / .57 / .692 | .89 / .71 / **.792** | .681 | **.772** |
| one name | .02 / .98 / .031 | .95 / .13 / **.231** | .044 | **.193** |
| generated news, 100,000 | .98 / .35 / .513 | .85 / .89 / **.867** | .533 | **.864** |

On the whole of aminer_long_text, `bench/accuracy DATA --held-out` gives .893, and .968 pairwise. **What it costs:** precision on news. Two
people with one rare name are now one. "One name" is still bad: it is now in pieces, where it was one entity of 10,862. A mention with a
vector takes up to 330 bytes more, and patentsview took 37 to 41 CPU seconds in place of 37.

## The form of the factor

First offline, with greedy merging within each name. Q is the sum over pairs of the cosine less chance.

| | aminer_long_text | namesakes | much named |
| --- | --- | --- | --- |
| Q | .758 | .727 | .970 |
| Q − 0.04 n^1.5 | .963 | .799 | .903 |
| Q / n^0.25 | .934 | .796 | .865 |
| Q / n^0.5 | .950 | .622 | .700 |

Then in the real search, where the two leaders changed places:

| | aminer_long_text | namesakes: precision, F1 |
| --- | --- | --- |
| Q − 0.02 n^1.5 | .854 | .65, .724 |
| Q − 0.05 n^1.5 | .745 | .77, .776 |
| **Q / n^0.25** | .883 | .92, .779 |

A subtracted term is a fixed threshold. It is too high for a large entity with faint texts to begin, and too low to part large namesakes.
Dividing makes the threshold relative: two groups must resemble each other by a share of how they resemble themselves.

**The exponent follows the name.** At a fixed 0.25, "one name" still had an entity of 4,416 (precision .17). It is now the log of the
name's bearers over 10: precision .95 there. A divisor of 9 or 12 moves the other sets by .015 at most.

**What we could leave out:** normalising the vectors, term frequencies, a cap or a floor on a word's weight. Each moved F1 by under .02.

## What failed

- **Comparing texts across similar names.** With texts grouped by the name's sound, the factor gained 200 nats for each mention, and joined 989
  names in one entity of 9,128. It now compares only texts under the very same name.
- **Using it for every mention.** On registers, namesakes share a country and a trade: generated skewed fell from .957 to .924, pairwise to .26.
  On aminer's titles it cost .01. So a source has it only if its texts are long.
- **Deciding that for each mention.** A short text then cannot join the long ones: namesakes fell from .774 to .568.
- **Dropping spread,** which we had hoped to replace: aminer_authors fell from .87 to .857.
- **Leaving all recurring words to this factor** from 24 words up: generated text fell from .961 to .939. It is 48.
- [A generative model](a-generative-model.md).

## Much-named people

The first guess gave a name of n mentions √n bearers, and EM kept a part of that for ever. Text cannot settle it: one person with many subjects
looks like many people. The other names can, since the words of a common name are in many of them (`NameWords`). That took "much named" from .765
to .966 even without the new factor.

Used everywhere, it cost patentsview .007, and .04 to .15 pairwise. That corpus was collected by name, and its attributes hold large entities
together anyway. So it applies only as far as a source lacks the well-known attributes. News with `associates` or `city` does not get it.

## Constants

Added: the weight of a dot product, the exponent's divisor, the length of a long text, and the power by which a corpus counts as collected by name;
and two bounds, on words and on pairs. Removed: the least share of a word, the least rate of misses, the steadiness that is trusted, and a second
threshold for a crowded value. Taking others out cost aminer_authors: the discount for a subject .010, the parts of a value .007, the share of a miss .005,
the rarity under a key .003, and the share of rare values in spread .15. Without the prior's bonus, historical_50k lost .003.

Our scratch script hashed other labels than `bench/accuracy` does for the four first sets and their variants. So on those, this work has seen
mentions of that benchmark's held-out third. On patentsview, FEC and OFAC it has not.
