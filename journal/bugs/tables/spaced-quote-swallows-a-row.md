# A quote after a space swallowed a row

**Found by** an independent test of the fixes to input.

**How it showed.** With ", " between the values, 50 of 60 people were stored.

**Cause.** The fix for quotes after ", " trimmed spaces in every file, and the guard took ", " for prose.

**Fix.** Only a table whose header is spaced is trimmed, and there a space proves nothing.

**Test.** `spaced-quote-swallows-a-row`.
