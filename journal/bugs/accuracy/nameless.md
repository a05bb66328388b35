# "-" was the rarest of names

**How it showed.** `nameless`: 100 unrelated companies called "-" were one entity. So were those called "N/A".

**Cause.** A name without words got a word made of its hash, which no table lists.

**Fix.** A name without a letter or digit, or one of the usual placeholders, is *missing* (`ParsedName.isMissing`), and weighs nothing. It still differs from every real name, so it takes an identifier or the like to join a named entity.

**Test.** `AbsurdResolutionsTest.aMissingNameIsNoEvidence`.

**Cost.** Whoever is really called "Nil" or "None", and nothing else, is resolved by their other values. `Model.FORMAT` is 29.
