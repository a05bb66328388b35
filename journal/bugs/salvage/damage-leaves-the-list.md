# `serve` forgot a damaged segment within ten seconds

- **Showed:** `damage-leaves-the-list`, found by a tester of the operator's tools. The status was all well again, the snapshot that still had its rows expired, and a later salvage lost 128 more mentions.
- **Cause:** the damage was remembered by the file's time, which the cache's sweeps change, and only in memory.
- **Fix:** it is remembered by a checksum of the damaged bytes, in a file beside the blob.
- **Test:** `LocalStorageTest.aCorruptBlobIsKnownUntilItsBytesArePutBack`.
- **Cost:** a damaged segment is read once more after each sweep, until it is salvaged or put back.
