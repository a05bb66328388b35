# A profile counted 1.5 and 15 as one value

**Found by** an independent test of the answers.

**How it showed.** It also folded -100 with 100, and "Flat 1, 23" with "Flat 12, 3".

**Cause.** Values were folded by their search terms, which have no punctuation.

**Fix.** `AttributeValue.exactForm` keeps signs, the bounds of numbers and an e-mail address's punctuation. An address keeps its numbers apart in searches too.

**Test.** The case `profile-folds-different-values`, and `AttributeTermsTest`.
