# A search missed names with other apostrophes, vowel points, or a space after a Chinese surname

- **Showed:** `names-with-other-marks`, found by a tester of the core. ``O`Brien`` was not found by `O'Brien`, `مُحَمَّد` not by `محمد`, and `王 小明` not by `王小明`.
- **Cause:** `SearchTokenizer` knew few apostrophes, ended a word at an invisible character, dropped accents only from Latin, and read three Chinese characters as a name only without spaces.
- **Fix:** it knows the others, drops the optional marks of Arabic, Hebrew, Greek and Cyrillic, and reads three Chinese characters alike however they are spaced.
- **Test:** `SearchTokenizerTest.marksAndPunctuationDoNotCount`.
- **Cost:** the query index has a new fingerprint, and is rebuilt by the upgrade. Arabic and Hebrew with vowel points no longer lend their vowels to the Latin spelling.
- **It caused** [`surname-set-apart`](surname-set-apart.md) and [`names-split-otherwise`](names-split-otherwise.md).
