# Rejects went to a file that had been deleted

**Found by** an independent test of the clients and queries.

**How it showed.** A running feed committed ten bad records that were in no file.

**Cause.** The open file was synced, though it had no name any more.

**Fix.** Each sync checks that the path still names that file, and otherwise ends the command before the commit.

**Test.** `deleted-rejects-file-loses-records`.
