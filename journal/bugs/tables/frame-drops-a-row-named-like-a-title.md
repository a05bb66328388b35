# A frame dropped rows whose names looked like titles

**Found by** an independent test of the fixes.

**How it showed.** 1 of 5 companies with ids such as ACME and names such as "Brand_Name" was stored, without an error. No release had this.

**Cause.** [The fix for renamed columns](renamed-frame-makes-its-header-a-person.md) skipped a row on a guess, and looked for digits only in its id.

**Fix.** A guess refuses the frame, and never skips. It needs a known title, no digit in the id, and none in a text but for a numbered title. At first any digit ruled a header out, so one with "Address 1" became a person again (`frame-header-with-a-digit-becomes-a-person`).

**Test.** `frame-drops-a-row-named-like-a-title`, and `test_frame_keys.py`.

**Cost.** A frame whose id and name were both renamed is refused for a repeated header, where a table would skip it.
