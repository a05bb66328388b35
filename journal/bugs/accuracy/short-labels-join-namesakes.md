# The short labels of a form join namesakes (open)

**Found by** the testers' report on the fixes for screening and merges.

**How it shows.** Each notice's text is a filled-in form, whose labels have two words. Entities hold up to about 150 namesakes, each with their own home.

**Cause.** A phrase is three or more words in a row, so the forty words of the labels count as independent.

**No fix yet.** Phrases of two words [lost when we tried them](../../crowds-of-strangers.md#what-lost-and-our-wrong-guesses). Words would have to be priced by how often they share a text, wherever they stand in it.

**Test.** `short-labels-of-a-form-join-namesakes`, which is expected to fail.
