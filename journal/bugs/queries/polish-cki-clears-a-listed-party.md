# The Polish -cki for -tsky cleared a listed party

**Found by** the testers' report on the fixes to screening and to crowds.

**How it showed.** A search missed 8 of 8 names such as Wysocki for VYSOTSKIY, and called its total exact.

**Cause.** `Phonemes` always read "ck" as one sound, so the "ts" was a missing consonant. The same holds wherever two sounds happen to spell a third: "sch" in Maschadow, and "sh" in the Turkish Mashadov, for Maskhadov.

**Fix.** A word with "ck" is also compared with those letters apart, and so is one with "sch", "sh", "zh" or "th" if the other word has "kh". The nearer reading counts. Dropping the rule for "ck" would have made Jack less like Jak. Such pairs of words are aligned twice, and the index is as before.

**Test.** The case `polish-cki-clears-a-listed-party`, and `SimilarNamesTest`.
