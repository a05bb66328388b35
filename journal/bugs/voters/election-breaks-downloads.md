# An election broke every running download

**How it showed.** Found by reading the code. `coref export` fetched the file again from its start; any other client was left with a broken stream.

**Cause.** Each part of a stream has its token checked, which takes a quorum round. A check that could not be made ended the stream, as a refusal does.

**Fix.** The stream pauses, and the check is repeated for up to 15 seconds. No part is sent unchecked.

**Test.** `UsersTest.aDownloadOutlastsAnElection`.

**Cost.** A node that is cut off breaks its downloads 15 seconds later.
