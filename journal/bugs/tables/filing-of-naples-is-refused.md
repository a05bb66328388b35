# The province `NA` passed for a missing part of a filing

**Found by** an independent test of the fixes to input.

**How it showed.** `--map doc=province+number` refused a sound file.

**Cause.** [The fix for joined nulls](joined-nulls-make-a-filing.md) took `NA` for a missing value in any part.

**Fix.** It is missing only as the last part.

**Test.** The case, and `test_frame_keys.py`.

**Cost.** Rows whose first part is missing, and written `NA`, share a filing if their other parts are equal.
