# A screening cleared a listed party whose name was respelled and had a word less

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** "Sergej Lawrow" got no candidate for "LAVROV, Sergey Viktorovich". So did 721 of 840 real listed Russians.

**Cause.** A name was indexed under its exact words, and under the sound of the whole name only.

**Fix.** Each pair of its words has a sound in the index too. See [the decision](../../one-way-to-candidates.md).

**Test.** The case `respelled-name-without-patronymic-is-cleared`, and `SimilarNamesTest`.
