# The last digits of a number made a match if they had a label

**Found by** an independent test of the queries.

**How it showed.** A row with a stored person's name and address was an automatic match if both had `No. 4821`, `last4 4821` or `UNKNOWN1`. A bare `4821` was none.

**Cause.** `IdentifyingValues.isIdentifier` took any letters for a part of the code, and a code of nearly only letters for a bank's.

**Fix.** A short number stays one beside a word of four letters or more, in any language, or beside a usual short label. A code with a word such as "last", "unknown" or "pending" is none at any length. A bank's code is told by the country in its middle. The model reads values as before.

At first "unk" and "tba" counted anywhere in a code, and a second test found true LEIs and Italian tax codes with them. They now count only before a bare number. "Kiel HRB 4821" is whole too.

**Test.** The case `labelled-digits-are-a-match`, and `IdentifyingValuesTest`.

**Cost.** A true code such as `CUST-1042` scores 97 at most. Refusing all codes with under five digits was rejected, since `EMP-1042` and India's `AFZPK7190K` are whole.

Two forms were left, and [fixed later](labelled-end-of-a-code-is-a-match.md): `NI 4821` and `ID4821A`.
