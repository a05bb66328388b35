# A person who files often fell apart

**How it showed.** `prolific-person`: 500 filings with one unique name and one employer were 500 entities.

**Cause.** Two things. Her filings had a layout of their own, so the fit made them a source, in which everyone has her name and her employer.
And any frequent name was guessed to be many people's, whose shared values then seemed common.

**Fix.** A source needs 16 names (`SourceClustering`). A name whose mentions nearly all have one of a few values, which few others have, is doubted only as far as its words are common (`NameAmbiguityEstimator`).
Guessing the first partition by such a value, as we tried first, was not enough: the name stayed ambiguous, and `spread` cut her into 38 pieces.

**Test.** `AbsurdResolutionsTest.aPersonWhoFilesOftenIsNotTakenForManyNamesakes`. By hand also with 5,000 filings, and with 30 such people.

**Cost.** `Model.FORMAT` is 29, so an upgrade fits a new model. B-cubed F1 on aminer_authors went from .890 to .889, and fell on no other set that we ran.

## Beside a few others in her layout

Found while trying variants of `person-stops-growing`: 12,000 filings with one name and address were 12,000 entities, since 15 strangers with her layout made up a source's 16 names.
Names are now counted by their perplexity, unless there are 500. The test is `AbsurdResolutionsTest.norIfAFewOthersFileInHerLayout`.
