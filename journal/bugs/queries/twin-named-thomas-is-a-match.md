# A twin was a match if the leading family name was a given name too

**Found by** the author of [the earlier fix](twin-with-family-name-first-is-a-match.md), which left it open.

**How it showed.** Eight of eight twins were automatic matches, such as Thomas Zuvina for Thomas Zuvena.

**Cause.** A usual given name in front was taken to show that the differing last word was the family name.

**Fix.** The order now has to show in one more way: the first word is a woman's name that is no usual family name, or one of the last words is a usual family name. `usual-family-names.txt` has about 450, listed by a model. A list of the given names that are also family names was rejected. Nearly any man's name is one somewhere, and a gap in that list would make a wrong match, where a gap in this one makes a row wait for review.

Trying other twins showed that any beginning of a name passed for its short form, as Jun for Junjie. That now holds only if one of the two is a usual name or short form. At first it took a usual long form, and a second test found that Max was no match for Maximilian. It also found Kim Min a match for Kim Min-ji, so a name of single syllables may now lack none.

**Test.** The cases `twin-named-thomas-is-a-match`, `max-is-no-match-for-maximilian` and `hyphenated-twin-passes-for-a-short-form`.

**Cost.** A man with an unlisted family name that the row spells otherwise scores 97 at most, unless the row has an identifier. So does a true short form of a rare name.
