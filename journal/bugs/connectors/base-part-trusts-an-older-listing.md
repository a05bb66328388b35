# A part of a base left files to a part that had not listed them

**Found by** an independent test of the connectors.

**How it showed.** Six files arrived between two listings. Both parts exited with 0, and 43 of 46 files were stored.

**Cause.** A base compared only the sample of five files.

**Fix.** It also compares the checksum of each share, and claims a share that nobody has listed as it has.

**Test.** `base-part-trusts-an-older-listing`.

**Cost.** A share into which a file arrives between two listings may be sent more than once.
