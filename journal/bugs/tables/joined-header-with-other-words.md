# A second header with another word for the name became a person

**Found by** an independent test of the fixes to input.

**How it showed.** 20 people were named after their cities.

**Cause.** A later header was noticed only if it could be mapped like the first.

**Fix.** A row is also a header if half of its cells are names of columns.

**Test.** `joined-header-with-other-words`.
