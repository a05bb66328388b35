# An address or identifier in characters did not find its Latin letters

**Found by** the author of [the fix that caused it](narrowing-finds-another-province.md). Version 0.2.0 found them.

**How it showed.** 苏州市人民路5号 did not find Suzhou Shi Renmin Lu 5 Hao, nor 冀A12345 Ji A12345.

**Cause.** A value has one list of holders, so characters were indexed under the very term of their Latin letters. Seeking that term would have found all homophones.

The new case showed a second cause. The syllables "sa", "se" and "en" passed for initials and were written out as directions, so 신사동 differed from Sinsa-dong in both directions.

**Fix.** The term of a sound differs from that of the Latin letters by one bit, which `ValueIndex` ignores. So they share a list, and a filter tells them apart. In an address, a run of characters is one word.

**Test.** The case `characters-miss-latin-letters`, and `AttributeTermsTest`.

**Cost.** No further term. The index is built again at the upgrade, with the same ids.

**What remains.** As in 0.2.0, Hangul is spelled letter by letter, so 종로 is "jonglo" and not Jongno. A value has one list, so it cannot have both.
