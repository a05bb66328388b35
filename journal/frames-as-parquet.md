# Handing a data frame to the resolver

**The problem.** `coref.resolve` took three times as long as the command. We blamed Python alone, which made an object and a line of JSON for each row.

Wall seconds for 300,000 generated rows, on three cores of a busy machine. Each step has the ones above it.

| | seconds | CPU seconds in Python | in Java |
| --- | --- | --- | --- |
| NDJSON, row by row | 48.0, 50.1, 42.8 | 23 | 53 to 65 |
| one file of Parquet, column by column | 31.5, 32.1, 31.2 | 0.7 | 69 to 73 |
| with the launcher's options for Java, and a file for each 25,000 rows | 24.6, 19.5, 18.7 | 0.8 | 43 to 51 |
| *the command, on the frame as one file of Parquet* | 20.6, 22.5, 23.4 | | 43 to 48 |
| *the command, on the same mentions as NDJSON* | 16.2, 15.5, 14.8 | | 35 to 39 |

Half of the gap was not Python's: the package started Java without the options that [limit its inlining](the-cost-of-a-score.md). By the fourth row those gain about 9 s, and the rest comes from reading several files at once.

A frame with dicts or maps in its cells still goes row by row. Arrow would give all dicts of a column the same fields and types, and would refuse many real ones.
