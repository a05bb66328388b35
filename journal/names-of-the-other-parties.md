# The names of a filing's other parties

*Measured with a prototype at `1b6345cf`, and not built.*

## The problem

A filing's other parties are evidence only if the sender copies their names into `associates`. A table with one row for each party has no such column, although `doc` says who filed with whom. [An early trial](mentions-in-one-document.md) that copied the names did harm.

## What it would gain

The prototype removed `associates`, wrote the names of each filing's other parties there, and then fitted and resolved in memory, in one epoch. Filings of over 33 parties got no lists. Figures are B-cubed precision / recall and F1, on whole sets, from one run each.

A *cut* is one family name in 500 of a generated register of 100 million, under a model for all of it, as in [`bench/vast/run`](keys-that-survive-crowding.md). That is 181,000 mentions. A *thin* register also lacks `identifier`, `email`, `phone` and `org`.

| generated | seed | no lists | lists |
| --- | --- | --- | --- |
| cut | 4101 | .978 / .939, .958 | .980 / .952, **.966** |
| thin cut | 4101 | .964 / .862, .910 | .967 / .930, **.948** |
| ordinary, 100,000 | 4102 | .975 / .961, .968 | .976 / .965, .971 |
| the same, thin | 4102 | .965 / .927, .946 | .962 / .945, .954 |
| mixed, 100,000 | 4102 | .969 / .947, .958 | .971 / .956, .964 |
| text, 50,000: F1 of three seeds | 4102 to 4104 | .9670, .9674, .9683 | **.9657**, .9674, .9686 |
| news, 50,000 | 4102 | .890 / .870, .880 | .860 / .742, **.796** |

The gain grows with crowding, and as other evidence shrinks. With the generator's own `associates`, which three mentions in four get, the cut has .964. So **a register that gives `associates` has about .002 to gain**, and this is no cure for the recall of our large runs.

No public register of ours has a row for each party. So we made each item of a set's `associates` an unlabelled person of the same filing, and scored only the set's own mentions. The new rows have the paper's title, venue and year, or the patent's assignee, classes and attorney. The patents' texts were left out.

| real | rows | no lists | lists |
| --- | --- | --- | --- |
| aminer_authors | 26,809 | .887 / .742, .808 | .981 / .728, **.835** |
| fec_committees | 100,480 | .881 / .965, .921 | .946 / .928, **.937** |
| patentsview_inventors | 532,439 | .913 / .932, .922 | .930 / .925, .927 |
| patstat_companies | 42,290 | 1.000 / .854, .921 | 1.000 / .843, **.915** |
| reuters_tagged, as it is | 57,424 | .930 / .973, .951 | .911 / .982, **.945** |

**We had expected recall, and real records gave precision.** Recall fell on all four registers. The loss on patstat_companies is not the prototype's: the set as published has .916 with its `associates`, and .921 without.

## Which mentions get a list

| rule | result |
| --- | --- |
| all | harms both sets of news |
| those without a context | needs no fit, but keeps only .0006 of the ordinary register's .0027 |
| only people | spares patstat_companies, and keeps .036 of the thin cut's .038. It loses all of fec_committees' gain |
| not in a source that `Weights.isProse` | spares the news, but loses all of aminer_authors' gain, since titles make it prose |
| **not in a source that `Weights.namesPartiesAgain`,** or in which over a tenth of the mentions give `associates` | spares both sets of news, and keeps the gains of the three real registers |

The last rule is the best, with two flaws. It leaves the losses on patstat_companies and on one seed of the text profile, which exceed our limit of .001. And it withholds a third of the lists of the small thin register, probably those of its companies: .953 for .954.

We also left a mention's `org` out of its list, since it [would count twice](one-fact-in-two-forms.md). That moved F1 by under .001 either way, and saved a fifth of the names. With that and the last rule, on the new seed 4105, the cut went from .955 to .965, and the thin cut from .961 / .869, .913 to .961 / .929, .945.

As they are published, the seven public registers would get no list: they give `associates`, or have one mention to a filing.

## What it would cost

A mention of the generated register gets 1.6 names, and one of the patents 4.9. The rows of the entities and their keys grow by 7% in the ordinary register, 17% in the thin cut and 25% for the patents, before compression. The lists' own tables and messages come on top. CPU time was not measured.

## A design that would be safe

This part is reasoned, and not tested.

The simple way is to write the names into the mention when its filing is read. That is wrong three times over. An erased name would stay in its neighbours' bodies, and so in every export. A file that is sent again after the upgrade would differ from what is stored, and make conflicts. And a filing whose rows arrive apart would get other lists than one that arrives whole.

So a list has to be derived, and never part of the record:

1. **Two derived tables.** At the shard of its `doc`, a filing has its parties' handles and name tokens. At its own shard, a mention has the tokens of the others. `DocumentIndex` cannot serve, since it has no names and is updated after the search.
2. **Two exchanges between admission and summarizing.** A mention that is new, corrected, withdrawn, erased, quarantined or released tells its filing. The filing sends each party whose list has changed the new one. A mention whose source gets no lists sends nothing, and a pass without such mail skips both stages.
3. **A changed list is a revision of the summary only.** `MentionChange` keeps the old list, so that `SendRevisionsStage` can take out exactly what was put in. The body, its revision and the log of changed mentions stay as they are.
4. **Every summary of a stored mention reads its list.** That includes expansions, refits, confidences, explanations and `verify`. One that forgets it would subtract another summary than was added. So `Model.summarize` should take a type that holds both.
5. **The model says which sources get lists,** so that changes only at a refit. The prototype fitted twice: without lists to decide, and with them for the weights. The fit's sample therefore needs the names of its mentions' filings.
6. **An erasure** takes the party out of its neighbours' lists in the same epoch, by step 2. A purge removes the old rows, as it does for the mention itself. Exports hold no lists, and the one rebuild makes both tables again for an upgrade, a restore or a salvage.

The hard part is [a base that is sorted by name](a-sorted-base.md). A filing's parties arrive in different epochs there, and each revises the earlier ones: up to 0.8 revisions for each mention of our register. The lists of a base should be made once, before or after its epochs.

The oracle is simple. After any history, each list must equal the one that the served mentions give, and after a purge no file may hold the token of a name that only erased mentions had. `random-histories` and `verify` should check that.

## Why it is not built

It changes admission, revisions, erasure, the fit and the rebuild at once, and a mistake leaves an erased name behind. It also misses the limit of .001 on two sets. A sender can have the gain today by filling `associates`, but must then [revise those lists after an erasure](../docs/erasure.md#what-remains).
