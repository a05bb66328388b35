# Any `different` lets a stray keep its side (open)

**Found by** an independent test of the promises, after the last fix.

**How it showed.** A corrected stray left, was merged in by mistake, and took the id once the rest of the id's own side was erased: 10 of 10, if any `different` bound it. At `14073e33` none did.

**Cause.** `MergeSides.isUnderDifferent` does not ask whether the decision parts the mention from this id. The mention's shard does not know where the other end is.

**What failed.** This is the third of [the rules for absent mentions](returned-mention-loses-its-side.md), and no fourth was tried. We kept it, since the bug before it took only a removal that is revoked, and a second one.
A random record showed that bug. In a record under the present rule, 111 notes were kept needlessly, and none of 183,631 placements of an id was wrong.

**Test.** `unrelated-different-keeps-a-strays-side`, which is expected to fail.
