# Reading a table needed Guava, which the jar for Spark lacks

**Found by** the developers, before any release had it. The commit does not say how.

**How it showed.** `ColumnLayout`, which reads every row of a table, could not be loaded from that jar alone.

**Cause.** A fix for no-break spaces used Guava's `CharMatcher`. It compiled, since the module has Guava on its class path.

**Fix.** The cells are stripped with Commons Lang.

**Test.** None was added. `acceptance/test_spark.py` runs the jar.

**Cost.** None.
