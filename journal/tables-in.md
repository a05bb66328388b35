# Reading CSV and Parquet

Most people's records are tables, and coref read only NDJSON.

## Where a table becomes mentions

We chose among three places on paper. In the gateway, the mapping would become part of the API, and Parquet's reader would
face every client. As a temporary file of NDJSON, all else could stay as it was, but a large table would need its size again on
disk, and a crash would leave personal data in a temporary folder. So the command streams rows. Each becomes a line of JSON
and is parsed again, which is wasteful, and means that a row and a line cannot come to obey different rules.

The same 300,000 generated mentions, flattened by DuckDB, under `coref resolve base.X --threads 2` (`bef7fe8`; a shared
32-core Xeon VM at 2.3 GHz under heavy load, one run each):

| | file | CPU-seconds | answer |
| --- | --- | --- | --- |
| NDJSON | 92 MB | 59 | |
| CSV | 57 MB | 68 | the same, id for id |
| Parquet | 22 MB | 69 | the same |

About 30 microseconds a row, on one thread for each file. That bounds one table to some 30,000 rows a second. A feed that needs
more should send NDJSON, or run several commands.

## The libraries

Jars go to every node, where they were 250 MB. Parquet's own `parquet-hadoop` adds 11 MB, because Spark has brought Hadoop's
client and the codecs already. We did not try the others: Hardwood needs Java 21, and DuckDB's driver would have made the test
of our Parquet, which DuckDB reads, a test of nothing. For CSV, Jackson's reader adds 0.1 MB. It refuses a quote that is never
closed and bounds a value's length; without the first, one stray quote in a last column swallows the rest of the file in silence.

## What trying it taught

- Our first message named one missing field at a time. With our own example file a newcomer needed three runs to learn of the
  name, the id and the type. Now one message has all three, and the columns that there are.
- A table without ids could be given a hash of each row, which is safe to send again under any file name. But nobody could join
  the answer back to the rows. `--number-rows` gives `FILE:LINE`; a clash with a later file shows as a conflict.
- Pandas stores 1971 as 1971.0 once a value is missing, and a date as its midnight. Both would differ from the same value in a CSV,
  so both are turned back.
