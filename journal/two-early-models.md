# Two early models, and why neither shipped

Before this repository, two throwaway prototypes tried the question that matters most: can a score
that is a sum over entities, fitted without labels, beat Splink? Their code is not here. The figures
are from their notes: one thread on a shared machine, mostly one seed, with constants chosen while
looking at these same sets.

| B-cubed F1 | the paper's pairwise sum | 1: an urn a field | 2: slots and shared evidence | to beat |
| --- | --- | --- | --- | --- |
| historical_50k | .928 | **.974** | .962 | .931, Splink at its best threshold |
| patstat_companies | .675 | .739 | **.917** | .836, the same |
| aminer_authors | .786 | .803 | .867 | **.877**, the same |
| its author's own generator | | .98 | .96 | |
| an independently written register, 218,000 | | .83 (precision .73) | .91 (precision .95) | **.92**, a rule matcher |
| nine other real and public sets, mean | | .83 | .85 | **.91**, Splink at its best threshold |

## The first: a Pitman-Yor urn for each field

Each field of an entity was an urn against the corpus's frequencies, with a bonus for typos and a
rich-get-richer prior on sizes. It was the best on noisy person records, and failed in three ways.

- **Households.** A street, a postcode, a city and an employer each counted in full, so relatives
  merged. Its own generator had none, and hid this: .98 there, and precision .73 on another's.
- **Large entities split.** An urn charges the entropy of every field in which two halves differ, and
  the prior repays it only once. So anyone who moved house became two people, until a refund was
  patched in.
- **Stalls.** The typo bonus compared each new value with all of the entity's. With a reference
  number on each filing of a giant, 230,000 mentions had not finished after 520 s.

## The second: slots, and shared values that count once

What an entity has once went in a slot, compared with one anchor value. Other values earned their
rarity once per merge. Removing one part at a time showed what mattered:

| | a thin register | historical | aminer | patstat |
| --- | --- | --- | --- | --- |
| all | .941 | .962 | .867 | .917 |
| no table of which value implies which | **.863** | .964 | .846 | .922 |
| repeated rival values free | .938 | **.938** | .859 | **.880** |
| no odds by name | .941 | .961 | **.835** | .917 |
| no cosine of texts | .941 | .962 | **.637** | .917 |
| always strict about conflicts | .941 | **.926** | .867 | .917 |

It had some 70 hand-set constants and switches for the whole corpus. Its tables were as large as the
vocabulary, and knew nothing of values first seen after the fit. Under some settings one entity
swallowed thousands. Noise rates learned from all links drifted, since relatives look like noise.

## What we took

Whole-entity scores; slots beside sets; evidence that comes together counts once; frequencies by
entity; odds by name; no entropy terms; never compare a value with all others. And a warning: each
model scored far better on its author's generator than on anyone else's.
[The model](the-model.md) starts from there.
