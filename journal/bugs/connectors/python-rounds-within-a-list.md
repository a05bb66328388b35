# Python sent a rounded identifier that was in a list

**Found by** an independent test of the fixes.

**How it showed.** Within a filing, `[float(10**17 + 1)]` was stored as "1e+17".

**Cause.** The check looked only at values that were floats themselves.

**Fix.** It looks at the items of a list too.

**Test.** `python-rounds-within-a-list`.

**Cost.** None.
