# Filings that each named another branch left their company

**How it showed.** `cases/accuracy/thousands-of-branches`, found while testing [the fix for ever new names](prolific-loses-its-name.md#with-ever-new-main-names). After a refit, 2,500 filings with a bank's identifier and address, and a branch in their names, stood alone. Ten branches were enough, also in `resolve`.

**Cause.** A branch's name differs from the company's as a subsidiary's does, and only a repeated identifier pays for that. The fit took each name for a company, so the identifier seemed a placeholder. Its search then left the branches apart, which confirmed the count.

**Fix.** After its last search, the fit looks at the identifiers that eight or more entities have (`BranchStemEstimator`). Most of them have to share a stem, which is the company's own name: two words or more, which a third of the mentions give with a legal form and one address.
Every name that would be cut has to begin with it, give that address, and add neither a number nor a legal form at its end.
Such an identifier is listed as a prolific entity's, whose names are cut to that stem, and the source is fitted again with the names so cut.
In a thin sample three will do. Before the company's own name had to recur, two of three generated corpora of 2.25 million each had a company listed for its misspellings.
The model's format stays, since the entries are of the kinds that it had. A model that was fitted before keeps the error until the next refit.

**What lost.** Giving the identifier its full weight back, by counting its holders by their first words. As the fit's first guess that changed nothing where a few strangers had the identifier too.
And under a model that gives it full weight, the strangers gain by joining: 8 of 24 did. So would towns that share a placeholder and a first word.

**Test.** `AbsurdResolutionsTest.aCompanysBranchesAreOneEntityAndStrangersWithItsNumberAreNot`, `companiesThatShareAWordAndAPlaceholderAreNoBranches` and `neitherAShortNameNorAnAgentMakesStrangersBranches`; `BranchStemEstimatorTest`.

**Cost.** A source with such a company is fitted twice. The company's mentions with its identifier lose their lists and texts as evidence, and a mention of one branch without the identifier no longer finds that branch's name.
Eight or more other companies count as its branches if their filings meet all of the above, and so does a longer name under its identifier that the fit has not seen.
With the wider rule below, the assignments on all 30 sets and variants of `bench/accuracy` that we had were the same byte for byte.

## Given up

Other branches stay apart (`AbsurdResolutionsTest.branchesStillStayApartIfOtherCompaniesCouldFileTheSame`), since their filings are those of different companies too.
Under eight are what a parent's subsidiaries file under its number. A bar of three also took misspellings for branches, as above.
Those with addresses of their own and no plain name are what towns file that share a placeholder: "Gemeinde" and one more word. To join them would merge a whole source.

The first fix tried to join more. It took a shared beginning for the stem if one filing had it as its name, or if most gave one address, and it asked nothing of the names that had a frequent name's words.
A tester of the fix showed that each of the three merged strangers who share a placeholder, which is far worse than the split:

- 200 "Shanghai … Co Ltd" became one entity for one filing of "Shanghai Co Ltd" (`cases/accuracy/short-name-joins-strangers`).
- So did 30 "PT …" or "Estate of …" at one agent's address (`cases/accuracy/strangers-at-one-agent`).
- So did 20 "… Holdings Ltd" beside 12 filings of "Holdings Ltd".

So branches also stay apart if the plain name is rare, is one word or has no legal form, and if any of them has another address, a number, its own legal form, or its own words first.
