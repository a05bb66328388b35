# A steady feed ran `serve` out of open files

**How it showed.** `cases/epochs/steady-feed-open-files`: with a limit of 4,096, "Too many open files" 124 times in a minute, and ingest got 503.

**Cause.** Each epoch replaces some files, and a view that nobody uses kept those open for 20 to 30 s. So the open files grew with the rate of epochs.

**Fix.** With each epoch, `serve` closes all but the four most recently used views for each shard, and the files that only they needed.

**Test.** `LocalServiceTest.openFilesDoNotGrowWithTheEpochs`.

**Cost.** A read of an older epoch more often has to open its files again.
