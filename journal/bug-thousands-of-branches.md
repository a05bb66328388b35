# Filings that each named another branch left their company

**How it showed.** `cases/thousands-of-branches`, found while testing [the fix for ever new names](bug-prolific-loses-its-name.md#with-ever-new-main-names). After a refit, 2,500 filings with a bank's identifier and address, and a branch in their names, stood alone. Ten branches were enough, also in `resolve`.

**Cause.** A branch's name differs from the company's as a subsidiary's does, and only a repeated identifier pays for that. The fit took each name for a company, so the identifier seemed a placeholder. Its search then left the branches apart, which confirmed the count.

**Fix.** After its last search, the fit looks at the identifiers that eight or more entities have (`BranchStemEstimator`). Most of them have to share a stem, which is the company's own name, or else to give one address and no numbers in their names.
Such an identifier is listed as a prolific entity's, whose names are cut to that stem, and the source is fitted again with the names so cut.
In a thin sample three will do, if the company's own name recurs. Without that condition, two of three generated corpora of 2.25 million each had a company listed for its misspellings.
The model's format stays, since the entries are of the kinds that it had. A model that was fitted before keeps the error until the next refit.

**What lost.** Giving the identifier its full weight back, by counting its holders by their first words. As the fit's first guess that changed nothing where a few strangers had the identifier too.
And under a model that gives it full weight, the strangers gain by joining: 8 of 24 did. So would towns that share a placeholder and a first word.

**Test.** `AbsurdResolutionsTest.aCompanysBranchesAreOneEntityAndStrangersWithItsNumberAreNot` and `companiesThatShareAWordAndAPlaceholderAreNoBranches`; `BranchStemEstimatorTest`.

**Cost.** A source with such a company is fitted twice. The company's mentions with its identifier lose their lists and texts as evidence, and a mention of one branch without the identifier no longer finds that branch's name.
Eight or more subsidiaries that all file under their parent's number, and have its whole name or its address, count as its branches. On all 30 sets and variants of `bench/accuracy` that we had, the assignments are the same byte for byte.

## Given up

Two kinds of branches stay apart (`AbsurdResolutionsTest.branchesStillStayApartIfTheyAreFewOrHaveNoPlainName`), since their filings are those of different companies too.
Under eight are what a parent's subsidiaries file under its number. A bar of three also took misspellings for branches, as above.
Those with addresses of their own and no plain name are what towns file that share a placeholder: "Gemeinde" and one more word. To join them would merge a whole source.
Without a plain name it also takes a fit that has eight of them in its sample. A score of names alone cannot tell them from those towns.
