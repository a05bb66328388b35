# The feed omitted the erasure of a withdrawn mention

**Found by** the testers' report on answers.

**How it showed.** `GET /v1/changes` never named it.

**Cause.** The entry was written only for a mention that left an entity.

**Fix.** Admission marks such an erasure, and the feed names it with a null `entity`. `/v1/changes/mentions` is unchanged: it is the difference of two snapshots, and has told its follower at the withdrawal to delete the copy.

**Test.** `feed-omits-the-erasure-of-a-withdrawn-mention`.
