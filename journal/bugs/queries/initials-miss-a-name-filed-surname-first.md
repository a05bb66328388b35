# Initials missed a name that is filed with the surname first

**Found by** the testers' report on wrong answers from the query side.

**How it showed.** "M. Okafor" did not find "Okafor, Maria Ada", and the total was called exact.

**Cause.** Under its first word, a name was placed by its last word only.

**Fix.** It is placed by the second word too, and a query reads the places of two initials. `SearchName` now also refuses a person whose initials fit none of the other name's words, which only the index had done.

**Test.** The case `initials-miss-a-name-filed-surname-first`, and `SimilarNamesTest`.
