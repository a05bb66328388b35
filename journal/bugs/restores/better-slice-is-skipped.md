# A reader's slice displaced an administrator's in a restore

- **Showed:** `better-slice-is-skipped`, found by a tester of the operator's tools. With `--some-slices`, the earlier upload was restored, without its replaced revisions and their conflicts, and the command exited 0. A slice's `--above` could be lost in the same way.
- **Cause:** of a slice that was sent twice, any one counted. And another slice could complete the restore before the second upload.
- **Fix:** the one with replaced revisions counts, with the higher `--above`. The command first sends the slices that the service has already, and fails if their replaced revisions were not restored. Those take no part in the division of a large slice.
- **Test:** `RestoreTest.aReadersSliceDoesNotDisplaceAnAdministrators` and the two after it.
- **Cost:** a command that sends a slice again, or joins a restore, downloads that slice's replaced revisions once.

`slice-sent-again-is-ignored` is the same on a cluster. A tester of the fix found that the download made a published restore exit 1 if the token lacked the right `read` (`restore-needs-read`).
The command then says that it could not check (`RestoreTest.aSliceIsSentAgainWithoutTheRightToRead`).
