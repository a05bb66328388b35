# New columns merged people with different names

**How it showed.** `new-columns`: 20 councillors with eight constant columns that the model had not seen were 11 entities.

**Cause.** Each unseen key was worth half a unique value, and they were taken for independent.

**Fix.** All unseen keys of a mention share the weight of one value (`TokenWeighting.countUnseenAsOne`). That also holds for one unseen list or text.

**Test.** `AbsurdResolutionsTest.columnsThatTheFitNeverSawDoNotAddUpPastDifferentNames`.

**Cost.** Until a refit has seen them, many new columns tell no more than one. `Model.FORMAT` is 29.
