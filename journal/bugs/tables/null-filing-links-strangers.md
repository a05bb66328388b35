# A `doc` of NULL linked strangers

**Found by** an independent test with ordinary files.

**How it showed.** 40 of 40 strangers had links.

**Cause.** Only a blank `doc` counted as none, and the index and the model each had their own test.

**Fix.** `Mention.hasFiling` is the one test, and knows the words of `MissingValues`. The query index is rebuilt at the upgrade.

**Test.** `null-filing-links-strangers`, and `AttributePartsTest`.
