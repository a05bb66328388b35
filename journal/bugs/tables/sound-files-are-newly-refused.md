# The new guards refused sound files

**Found by** an independent test of the fixes to input.

**How it showed.** One line of JSON with a list of employers, a tab in a name of a CSV, a formula whose result is 0, and an address of two lines.

**Cause.** Each guard judged by too little.

**Fix.** A file that is named as lines is no wrapper. A tab separates only if that alone gives a header. Zeros count as uncomputed only if all results are 0.

The address stays refused: `1,Al,"1 High St` and `Austin,TX,78701"` are also two whole rows with stray quotes, and the message names `--quotes on`.

**Test.** `sound-files-are-newly-refused`.
