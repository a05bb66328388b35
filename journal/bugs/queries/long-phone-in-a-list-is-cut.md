# A long phone number in a list was cut

**Found by** an independent test of the answers.

**How it showed.** +90 212 123 45 67 found nobody if a comma and another number followed it.

**Cause.** Among many digits, any space after the tenth ended a number.

**Fix.** It does so only if another number follows before the next comma or slash.

**Test.** The case `long-phone-in-a-list-is-cut`.
