# Two stray quotes swallowed a row

**Found by** an independent test with ordinary files.

**How it showed.** 19 of 20 rows were written.

**Cause.** The guard wanted a bare quote, or a whole row between the two.

**Fix.** Lines that line up with the header are refused too, unless a separator in them is followed by a space. Refusing all of them would hit quoted addresses of two lines.

**Test.** `stray-quote-swallows-the-next-row`, and `OrdinaryFilesTest`.
