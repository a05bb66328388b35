# "J" for "y" cleared a listed party

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** "Jaroslaw Juriewich Domalow" got no candidate for "DOMALOV, Yaroslav Yurievich".

**Cause.** The sound of a name kept "j" as a consonant, and dropped "y" as a vowel.

**Fix.** `ConsonantCode` gives a word with an ambiguous letter several readings, and `Phonemes` compares letters by all the sounds that they have in Europe's romanizations.

**Test.** The case `j-for-y-clears-a-listed-party`, and `SimilarNamesTest`.
