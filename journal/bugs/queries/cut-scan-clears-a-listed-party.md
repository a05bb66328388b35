# Thousands of near namesakes hid a listed party

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** Beside 8,000 people with other middle names, most listed ones were cleared, with no sign of doubt.

**Cause.** A scan read 256 rows of a range, whatever their source, and its end was not reported.

**Fix.** Within sources it reads 16,384, and the entities of all those names are checked. Beyond that, the answer is `incomplete`.

**Test.** The case `cut-scan-clears-a-listed-party`, and `SimilarNamesTest`.
