# Folders of days made NDJSON a table

**Found by** the tester of clients and connectors.

**It showed** with `filings/day=…/` and `--rejects`: 40 of 40 parties of good filings were missing and every mention was altered, with exit 0.

**Cause.** A file in such a folder was taken for a table if its first line was a flat mention.

**Fix.** That guess is gone. Without an option for tables, a file is one only if none of its first lines is a mention.

**Test.** The case of this name.
