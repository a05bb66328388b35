# A new source, before its refit

## The problem

A source that the model has not seen is scored with another's weights until the refit, which may be hours away in a large service.
Its everyday names and words look rare there. Authors' names, sent to a register of companies and their officers, were served at a precision of about .36.

## The options

- **Hold its mentions back until the refit.** They could not be found meanwhile, and a source that is too small to call for a refit would wait for ever. Not built.
- **Switch to caution once the source is notable.** The score would depend on a counter, the earlier mentions would have to be summarized again, and 0.1% of the corpus would come unguarded. Not built.
- **Join only by identifier.** A few records in a layout of their own would then hardly ever join anyone. Not built.
- **Count only what is rare in any source.** Chosen: `SafeEvidence`. It reads the mention and the frozen model, so the score stays a function of those.

A name is capped at 6 nats below the prior. The identifier and the birth date count, and the first of a house, a full postcode, a phone and an email: under febrl3's lenient model, two of those merged couples, at a precision of .69 against .996. Other values and all text do not.
Beside a person's whole birth date or a company's identifier the name keeps its weight. We first capped it there too, and reconciliation then failed to match a row by name and date to six records that had been added by hand.

In a small corpus the prior is under 6 nats, so that cap left the name nothing, and 30 letters with a bank's name and address stayed apart from its 200 filings by 0.9 nats (`cases/accuracy/prolific-loses-its-name`).
A name may now always weigh a third of the prior. That changes nothing where the prior is over 9 nats. The figures below are from before.

## What is a new source

The first version used the refit's own test: a key that no sampled mention had, or a layout less likely than all of theirs under naive Bayes.
That missed most sets. The register's filings all have a form or a publisher, but taken as independent, a row with neither has a chance of over 1%.
So a layout is now also unfamiliar if it has a pair of bits that no sampled mention had, where chance would have given it to 50.

B-cubed precision / recall of `resolve --model`, with the model of 200,000 generated mentions. One run each.

| set | at `66293c16` | the first version | as it is now |
| --- | --- | --- | --- |
| aminer_authors | .380 / .996 | 1.000 / .205 | 1.000 / .205 |
| aminer_text | .423 / .998 | .842 / .336 | 1.000 / .205 |
| fec_committees | .912 / .936 | .942 / .790 | .986 / .659 |
| ofac_sanctions | .969 / .708 | .969 / .706 | .999 / .576 |
| patstat_companies | .951 / .878 | 1.000 / .043 | 1.000 / .043 |
| historical_50k | .989 / .811 | .989 / .809 | .994 / .615 |
| febrl3 | 1.000 / .975 | 1.000 / .975 | 1.000 / .963 |
| a list of 1,000 homes | .921 / 1.000 | .921 / 1.000 | 1.000 / 1.000 |

The generated sets' own figures did not move in the fourth digit.

### Late evidence was taken for a new source

The first rule broke `late-evidence`: the service parted 0 of 50 fathers and sons, where it had parted 50. The later filings differed from the earlier
ones only by a birth date and an identifier, so they were a "new source", and lost the employer and the email that tied each to one of the two men.
The refit gave those back, but a sub-entity is expanded only when a mention arrives. With the rule switched off the case held, which named the cause.
Now a layout is not new if it is familiar without those two kinds of value. Late evidence in a layout that is new in other ways too still parts nobody.

## The refit mends recall

We sent aminer_authors to a `coref serve` that held 100,000 generated mentions, and scored the epochs as they came. Precision and recall were 1.000 and .205 until the refit, which nobody asked for.
After 20 s they were .946 and .831; the set alone has .940 and .850. Then patstat_companies went from 1.000 and .043 to 1.000 and .836.

## The price

A source that is too small to call for a refit keeps its low recall until one comes for another reason. So does a file that is resolved under another corpus's `--model`.
We prefer that to a false merge. A reconciliation query is exempt, since it is compared with mentions that the model knows, and joins nothing.
So is a model of under 1,000 mentions, whose sample lacks many layouts of its own sources.
