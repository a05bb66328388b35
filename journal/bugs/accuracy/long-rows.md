# Rows of over 8 KB got a model that was fitted to nothing

**How it showed.** `long-rows`: one more column of 9,000 characters took precision from .98 to .69.

**Cause.** `TrainingSample` dropped every mention of over 8,192 bytes.

**Fix.** It keeps every mention, cut down to what the model reads. `AttributeLimit` says what that is, for the sample and for the features alike, so a long value has the same tokens in both.

**Test.** `TrainingSampleTest.aMentionOfAnySizeIsKeptWithWhatTheModelReadsOfIt`.

**Cost.** Of attributes that take over 6 KB together, the model reads at most 48, and 4 KB of their values. `Model.FORMAT` is 29.
