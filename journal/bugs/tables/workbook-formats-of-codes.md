# Codes lost letters or zeros in formats of several parts

**Found by** an independent test of the fixes to input.

**How it showed.** `"HRB "00\ 000` gave 12345.

**Cause.** Only one section with one run of digits was understood.

**Fix.** `DigitMask` chooses the section, and fills its places.

**Test.** `workbook-formats-of-codes`.
