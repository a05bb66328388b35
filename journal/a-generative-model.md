# A generative model, against the patched one

**The problem.** `f` is not a likelihood. Its factor for attributes earns each shared value once, and needs a term for *spread* and a
dozen constants to keep large entities from swallowing their namesakes. A proper marginal likelihood needs neither: an entity that
holds every word predicts no better than the corpus does, and gains nothing. We hoped that it would mend long texts and spread at once.

**What we built** (`94b33cd`, removed by `7f705bc`). For each field, the tokens of an entity's mentions are Dirichlet-multinomial, with
the corpus's frequencies as the base measure. The concentration is fitted by maximum marginal likelihood in each round of EM. The prior
is a Chinese restaurant process. Names, dates and identifiers keep their slots in every column: a generative model of those was not built.
Nor was Pitman-Yor, which [the first prototype](two-early-models.md) had.

B-cubed F1 on two thirds of the true entities, one seed, on a shared, busy 32-core VM. To repeat it, check out that commit and run
`COREF_JAVA_OPTS="-Durns=all -Dcrp=true -Dconflict=3" bench/accuracy DATA`. We used a scratch script that draws its two thirds
differently for some sets. [Long texts](long-texts.md) describes "much named" and "namesakes".

| | **patched** | generative: `urns=all crp=true` | tempered, our prior: `urns=all temper=0.5` | for text only: `urns=text temper=0.5` |
| --- | --- | --- | --- | --- |
| historical_50k | **.974** | .956 | .969 | .974 |
| patstat_companies | **.891** | .661 | .631 | .852 |
| aminer_authors | **.881** | .779 | .701 | .833 |
| fec_committees | **.936** | .905 | .927 | .936 |
| patentsview_inventors | **.934** | .702 | .915 | .920 |
| aminer_long_text | **.887** | .180 | .180 | .180 |
| much named | **.984** | .780 | .953 | .953 |
| namesakes | **.791** | .162 | .564 | .564 |
| generated, ordinary | **.968** | .924 | .952 | .964 |
| generated, text | **.962** | .873 | .946 | .946 |
| CPU seconds on patentsview | 37 | 306 | 77 | 87 |

"Tempered" raises a field of k tokens to the power 1/√k, and is no longer normalised. The three trials have `conflict=3`, which triples
the cost that keeps rival names apart. Without it, on an earlier tree, one entity took nearly all of each text set (F1 .06 to .25).
There the generative model won on febrl3 alone, by .0003. Its code was not optimised, so its CPU says little.

**Why it loses.** It assumes that the mentions of an entity are independent draws from one distribution, and that those of two entities
are unrelated. Both are false, in opposite directions.

- Strangers share subjects, employers and documents. Fifty words in common are one coincidence, and it counts fifty. On patentsview it made
  an entity of 45,255 mentions, with a pairwise precision of .003.
- One entity has several addresses and subjects. Parting them gains in proportion to the entity's size, which no name can pay for. The
  recall of patstat, whose companies are large, fell from .80 to .49.

Tempering trades the first fault for too little evidence, and leaves the second. A mixture within each entity and topics shared between
entities would mend both. Their marginal likelihood has no closed form, so it cannot be an exact function of a set of mentions.

**The prior alone.** With the text trial, which hardly touches these sets, the Chinese restaurant process took historical_50k from .975
to .846 and fec_committees from .855 to .784, and raised patstat from .895 to .910 (the earlier tree). It was not kept.

**Our wrong guess** was that fewer constants would come with a principled model. It needed two of its own, the tempering and the dearer
conflicts, before it was usable at all.
