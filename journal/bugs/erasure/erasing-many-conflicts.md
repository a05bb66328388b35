# Erasing an id with many bodies stopped all epochs

**How it showed.** With 800,000 conflicts under one id and a heap of 500 MB, its erasure exceeded a task's memory in every attempt.

**Cause.** One task deleted all of the bodies.

**Fix.** A task deletes a bounded number (`ErasedBodies`), and further passes of the same epoch delete the rest. No snapshot is published between them, so no reader, export or purge has to know of it.

**Test.** `EpochBuilderTest.anIdWithMoreBodiesThanATaskCanDeleteIsErasedInPasses`.

**Cost.** That epoch takes one more pass for each 1.4 million bodies, on a node of 4 GiB. There is one more table, which is empty in every snapshot.
