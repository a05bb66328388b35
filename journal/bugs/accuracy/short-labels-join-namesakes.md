# The short labels of a form joined namesakes

**Found by** the testers' report on the fixes for screening and merges.

**How it showed.** Each notice's text was a filled-in form, whose labels had two words. Entities held up to about 150 namesakes, each with their own home.

**Cause.** A phrase was three or more words in a row, so the forty words of the labels counted as independent.

**Fix.** A word may follow any of the six before it, if half of the commoner one's texts have both. A chain with such gaps is a phrase from eight words on, so a subject's terms are still spared: phrases of two words [had lost](../../crowds-of-strangers.md#what-lost-and-our-wrong-guesses).
Only a word that the fit has marked as a label is looked up more than twice. The worst entity has 7 and 6 people on two seeds. No B-cubed F1 moved by over .001 on aminer, four sets of Reuters news, `ordinary`, `text` and `news`, and their CPU times are the same.

**Not mended.** Labels that are over five filled-in words apart.

**Test.** `short-labels-of-a-form-join-namesakes`, and `CrowdsTest` for labels of one word and of two.
