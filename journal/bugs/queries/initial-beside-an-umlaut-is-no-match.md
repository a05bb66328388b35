# The rule on twins refused true matches

**Found by** an independent test of the fix of [twin-is-a-match](twin-is-a-match.md), which caused it.

**How it showed.** With an equal birth date, address and phone, H. Mueller was no match for Hans Müller, nor Bill Thomson for William Thompson.

**Cause.** Once any word was spelled otherwise, `IdentifyingValues.shareGivenName` required equal first words.

**Fix.** It compares the names again with ae, oe and ue folded, and compares the first words on their own, so that an initial or a nickname agrees.

**Test.** The case `initial-beside-an-umlaut-is-no-match`.

**Cost.** Twins whose names differ only by such an e pass for one person. To keep Daehyun from Dahyun and Yuelin from Yulin, the e of such syllables is not folded.
