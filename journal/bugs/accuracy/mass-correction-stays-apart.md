# Mentions that were all corrected to the same values stayed apart

**Found by** the testers' report on stress.

**How it showed.** 1,500 single mentions were revised to be equal, and stayed 1,500 entities.

**Cause.** A key with over 512 holders paired them only with very large entities, and there was none.

**Fix.** In such a block an entity is also paired with the first holder, if their signatures are equal. That is at most one more pair for each probe.

**Test.** `mass-correction-stays-apart`.
