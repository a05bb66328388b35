# A restore forgot whose mentions a retired id named

**Found by** an independent test of restores.

**How it showed.** With a restore between the revocations of two overlapping merges, 21 of 60 ids opened somebody else.

**Cause.** Exports lacked the notes of the first revocation, and every rebuild deleted them.

**Fix.** Each mention's former ids belong to the record, and exports have them.

**Test.** `restore-between-revocations-misleads-an-id`, and `ids-return-however-a-merge-ends`.

**Cost.** That of [the rule](../../retired-ids.md#cost).
