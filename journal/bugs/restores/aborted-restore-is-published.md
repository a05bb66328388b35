# A restore was published after its abort was confirmed

**How it showed.** Found by reading the code, in three forms. An abort between the distributor's last check and its publish got 200. An aborted export was published if another one had been uploaded meanwhile.
And an upload that could not be read could not be aborted, although the status said to do that.

**Cause.** The check and the abort did not exclude each other, and the check asked only whether *some* upload was complete.

**Fix.** The distributor stores a *claim* and then looks for its own export; an abort deletes the upload and then looks for a claim (`RestoreStaging`). One of them sees the other.
An abort that finds a claim answers 503. Its retry gets 409 if the restore was published, and 200 once a distributor has withdrawn the claim.

**Test.** `StagedRestoreTest.anAbortIsConfirmedOnlyIfTheRestoreCannotBePublished` and `anAbortedRestoreIsNotPublishedOnTheStrengthOfTheNext`; `RestoreTest.anUploadThatCannotBeReadCanBeAborted`.

**Cost.** One small blob for each restore. If the distributor dies as it publishes, an abort waits for the next one.
