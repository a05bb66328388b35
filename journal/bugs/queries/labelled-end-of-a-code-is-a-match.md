# The labelled end of a code passed for a code of a series

**Found by** an independent test of [the fix for labelled digits](labelled-digits-are-a-match.md).

**How it showed.** A row with a stored person's name and address was an automatic match if both had `NI 4821` or `ID4821A`.

**Cause.** `IdentifyingValues` did not know `NI` as a label, and took a single letter after the digits for a sign of a whole code.

**Fix.** A short label, now also `NI` or `NINO`, then at most four digits and perhaps one letter, identifies nobody. The model and the index read values as before.

Widening the existing pattern was rejected, since it allows leading zeros and any longer word. It would have refused `NI004821`, a company in Northern Ireland, and India's `AFZPK7190K`. So a longer word before digits and a check letter, as in `Passport 4821A`, still counts as a code.

**Test.** The case `labelled-end-of-a-code-is-a-match`, and `IdentifyingValuesTest`.

**Cost.** A true code of this shape scores 97 at most, such as `NI004821` written without its zeros.
