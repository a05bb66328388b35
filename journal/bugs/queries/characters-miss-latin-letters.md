# An address or identifier in characters did not find its Latin letters

**Found by** the author of [the fix that caused it](narrowing-finds-another-province.md). Version 0.2.0 found them.

**How it showed.** 苏州市人民路5号 did not find Suzhou Shi Renmin Lu 5 Hao, nor 冀A12345 Ji A12345.

**Cause.** A value has one list of holders, so characters were indexed under the very term of their Latin letters. Seeking that term would have found all homophones.

The new case showed a second cause. The syllables "sa", "se" and "en" passed for initials and were written out as directions, so 신사동 differed from Sinsa-dong in both directions. A third was as old as 0.2.0: ICU spells Hangul letter by letter, so 테헤란로 was "tehelanlo" and not Teheran-ro.

**Fix.** The term of a sound differs from that of the Latin letters by one bit, which `ValueIndex` ignores. So they share a list, and a filter tells them apart. In an address, a run of characters is one word. `HangulTranscription` gives a value a second spelling, by the Revised Romanization.

**Test.** The case `characters-miss-latin-letters`, and `AttributeTermsTest`.

**Cost.** One more term for a value in Hangul that has two spellings. The index is built again at the upgrade, with the same ids.
