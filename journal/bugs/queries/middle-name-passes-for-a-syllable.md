# Short English names passed for syllables, and some syllables did not

**Found by** an independent test of [the fix for Kim Min and Kim Min-ji](twin-named-thomas-is-a-match.md).

**How it showed.** With the same birth date and address, Mark Green was no match for Mark Lee Green, nor Gwen for Gwendolyn. Ahn Min was one for Ahn Min-ji, as was Ma Ben for Ma Benhua.

**Cause.** `TwinNames` told a syllable by its shape alone, which Mark has and Ahn had not. Ben passed for a nickname. The list of short forms lacked Gwen.

**Fix.** A usual given name is no syllable, except Juan. A syllable may end in hn or r, or be a lone a. In a name of syllables, a rare word that adds one is another name. The list has more short forms.

Two other rules were weighed and not built. Asking for a listed Chinese or Korean family name would make a wrong match of each gap in that list. Taking any beginning of a rare name for its short form, unless a syllable follows, would make Ade a match for Adebayo.

**Test.** The cases `middle-name-passes-for-a-syllable`, `gwen-is-no-match-for-gwendolyn`, `twin-with-a-rarer-syllable-is-a-match` and `syllable-passes-for-a-nickname`.

**Cost.** An unlisted short form of a rare name still scores 97 at most. So does a name that lacks its middle name, if all its words look like syllables and none is a usual given name, as in Jim Lee King.
