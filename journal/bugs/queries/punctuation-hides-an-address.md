# `Ave NW` did not find `Ave N.W.`

**Found by** an independent test of the answers.

**How it showed.** 7 of 7 pairs that differed only in punctuation were missed, and so was `Co-op Bank` by `Coop Bank`.

**Cause.** Street words were written out, and legal forms dropped, word by word. Punctuation decides what a word is.

**Fix.** `StreetAddresses` abbreviates street words in the joined letters. An organization also matches by its plain letters, and "Co-" is no legal form.

**Test.** The case `punctuation-hides-an-address`, `AttributeTermsTest` and `SearchByValueTest`.
