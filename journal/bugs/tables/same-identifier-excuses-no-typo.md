# A corrected typo beside a new VAT number became a conflict

**Found by** an independent test of the fixes to input.

**How it showed.** Five companies kept their number, address and founding date, and got a new VAT number and a corrected name. None was taken.

**Cause.** The stricter rule of `PartyComparison` gave an equal identifier no weight once another kind differed.

**Fix.** An equal identifier excuses a typo in the name, if nothing but one lasting fact changes with it.

**Test.** The case.

**Cost.** Not measured on the labelled sets.
