# A person without an identifier stopped growing

Case: `person-stops-growing`, a known issue since [the fix for large entities](large-entities-merge.md).

**Cause.** The fit counted values under identifiers and companies' names. A person's name was no key, since its many bearers together have many values. And steady fields, names and documents were never left out.

**Fix.** The fit counts the values of each *entity*, whose ids are in the record. So a person's name can be listed, with her birth date, and a common name is not listed for its namesakes' sum.
Whatever makes up an eighth of the threshold is left out too: addresses, other names, documents, and identifiers under a name or names under an identifier.

**Paging the row** lost, on paper. Each gain, split, explanation and check reads a summary as one map in memory, and sub-entities are stored as references into it, so all of those would have to read by key, across shards.
A summary that keeps a sample of its values lost too: it cannot take mentions out without reading the others again.

**Test.** `EntityLimitTest.soDoesAPersonWithoutAnIdentifier`, with ever new associates, addresses and former names.

**Cost.** Such a person costs a refit. Namesakes with her birth date, or with none if she has none, lose the same evidence as she does.

## Without room for the refit

The entity still stopped at its limit while that refit could not run, and so for good on nearly full disks. Letting it grow past the limit is no cure: [a chain of "same"](../decisions/chain-outgrows-heap.md) did that, and the passes ran out of memory.

**Fix.** If the disks have no room when a row calls for a refit, or a refit is given up, the model in use lists the prolific entities itself. The entities whose mentions it then summarizes otherwise are built again in the tables in use (`InPlaceRescoring`).
That is part of one pass, so it needs no recovery of its own. Treating their mentions as revised, as for common values, lost: each old summary would go to the entity's home.

**Test.** `EntityLimitTest.anEntityGoesOnGrowingWhileTheDisksHaveNoRoomForItsRefit` and `oneThatHasOverflowedComesTogetherOnceItsRefitIsGivenUp`.

**Cost.** Such an epoch reads all mentions once, and if the list has changed summarizes them twice more. A refit that has begun to rescore is still waited for, until it ends or is given up.

An entity whose mentions share neither an identifier nor a name could not be listed; we could not make the model form one.

## While a refit rescores

**How it showed.** Reading the code suggested that an entity can reach its limit while a refit that has begun to rescore waits for room. A test showed more: with or without room, it was still two entities when the snapshot settled.

**Cause.** A row calls for a refit as it grows, and one that is rescoring counted as the answer. But its model was fitted while the entity was small. At its limit the row grows no more, and so never called again.

**Fix.** When a rescoring ends and some row has the size that calls for a refit, the new model lists the prolific entities in place, as above. Beginning the refit again lost, on paper: entities that keep growing could hold off a purge.

**Test.** `EntityLimitTest.oneThatOutgrowsItsRowWhileARefitRescoresIsWholeInTheEnd`.

**Cost.** A refit's last slice reads all rows of entities, and all mentions if one is that large. Until then the further mentions are apart, as [before any refit](../../../docs/inference.md#memory), in snapshots that are not `settled`.

## Under a given model: no bug

It was listed as a known issue, from reading the code, that the entity still stops under `resolve --model`, which never amends its model. But `BatchJob` lifts the limit, in one process and on Spark, and no service runs under a given model.
The test that showed it had built an `EpochResolver` with both, as no command does.

With `resolve --model`, 330,000 filings of one company that list 10.6 million distinct customers were one entity, in 38 seconds and a heap of 7 GiB. By the standard settings, a row is full at some 8 million.

**Test.** `EntityLimitTest.aBatchJobHasNoSuchLimitUnderAGivenModel`, which fails if `BatchJob` keeps the limit.
