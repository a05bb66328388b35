# NDJSON in a zip is read as a table

**Found by** the tester of clients and connectors.

**It showed** in a zip, gzipped under a name without `.gz`, or in UTF-16. Notes become evidence, and filings on one line are bad rows.

**Cause.** Only the reader of tables can unpack and decode.

**Fix.** **Open.** Each way in has to unpack first, and then decide the kind as for a plain file. That belongs with deciding once how a file is read.

**Test.** The case of this name is expected to fail.
