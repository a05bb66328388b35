# In a vast corpus a placeholder identifier merged strangers

**How it showed.** Under a model for three billion mentions, 5,000 companies that gave one number over five days were 4,267 entities. With a full list of common values, so were 5,000 that came in one day.

**Cause.** A value below the background rate waited for a refit, which may be months away. A full list took no new value.

**Fix.** Shared identifiers are listed whatever their rate, together, each time that the corpus has grown by 2% (`DetectCommonValuesStage`). What they had joined comes apart then.
A full list drops the values that the fewest entities have, and a refit brings the identifiers' counts up to date. A rebuild that cannot read the old model, as in an upgrade, takes the list from the sketches.

**Test.** `CommonValuesAtSizeTest`, and `DetectCommonValuesStageTest.anIdentifierThatGrowsWithTheCorpusWaitsForTheNextBatch`, which replaces a test that it waits for a refit.

**Cost.** A scan of the sketches for each 2% of growth, and one of all mentions if that finds an identifier: at 100 million a day on three billion, up to twice a day. A shared identifier's sketch has one more byte.

## A restore of an older export forgot them

Found by reading the code. An export has no sketches, and an older version's model cannot be read, so the new one listed only the identifiers that its sample showed to be shared.
Now such a restore sketches all mentions under the model that it has fitted, and takes the list from those.

**Test.** `DerivedTableRebuildTest`. **Cost.** That restore reads the mentions once more, in one pass for each slice.
