# Hungarian and Romanian spellings cleared a listed party

**Found by** the testers' report on the fixes to screening and to crowds.

**How it showed.** Vlagyimir Medvegyev, Zahar Cuznețov and A. Żarow were cleared, and no answer said that it was incomplete.

**Cause.** "Gy" and "ț" stand for a consonant of another class than their letters, so the name's code differed. A lone surname is sought by guesses at its English spelling, and those were made after its accents were dropped.

**Fix.** `EnglishSpellings` reads the name as it was written. A name of several words gets a guess only if it has one of those two spellings, so no other asks a shard more, and the index is as before. In a screening, a surname that follows by rule scores 2 less than the English one.

| of 393 rows of `bench/screening`, cleared | before | after |
| --- | --- | --- |
| Hungarian, with and without the patronymic | 6, 44 | 0, 0 |
| Romanian, without it | 6 | 1 |
| German, with an initial | 16 | 5 |
| Portuguese, without the patronymic | 2 | 2 |

The rules were written with these rows in view, so Hungarian and Romanian are no longer held out. As many strangers as before have a `name_score` of 70: 89 of 1,925.

**Still missed:** the Romanian "ci" before a consonant (Bicicov), the Portuguese "x", and a lone surname whose English spelling mixes the rules of two languages.

**Test.** The case of this name, and `SimilarNamesTest`.
