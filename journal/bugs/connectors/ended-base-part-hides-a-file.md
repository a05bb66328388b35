# A part of a finished base stood for files that were written again

**Found by** an independent test of the fixes.

**How it showed.** After a base, two objects were written again with the same size, and one part did not begin. The other exited with 0, and 41 of 42 mentions were stored.

**Cause.** [The versions of files](late-part-of-yesterday-hides-a-file.md) were only in the note of a part's end, which a base does not write.

**Fix.** The checksum of a share in S3 has the ETags, so it covers bases and killed runs too. A base never divides a local folder.

**Test.** `ended-base-part-hides-a-file`.

**Cost.** Parts that name copies of one prefix with other ETags send shares twice.
