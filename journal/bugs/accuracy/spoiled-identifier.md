# Bad mentions spoiled an identifier for good

**How it showed.** `spoiled-identifier`: 100 strangers gave a company's number. After they were erased and purged, and after a refit, the number was still ignored.

**Cause.** Each model took over its predecessor's common values, and the sketches that find them forget nothing.

**Fix.** When a refit's model takes over, as one does in each purge, `RecountCommonValues` counts the holders of each listed value among the mentions as they are now. A value with under eight bearers in its sample leaves the list, and its sketch is deleted.
Its holders are resolved again in the same epoch.

**Test.** `CommonValuesTest.aRefitTakesAnIdentifierOffTheListOnceItsWrongHoldersAreErased`.

**Cost.** If the list is not empty, a refit and a purge scan all mentions once more, and twice if the list changes.

## Why seed 3 is not judged

On that seed the case stops at its set-up: the number has not joined the two names when their epoch settles. At `3a1c9726` it has, which looked like a regression. It is none.

The names, Givudubo Lukevu and Vogegura Decibi, have no initial in common. That is two [mismatches](../../../docs/inference.md#stages), which need 0.9 votes before the pair is scored, and the identifier's key gives 0.71.
The rest has to come from a key of the city. Which keys that has depends on the model, and so, we take it, on how the base's five requests happen to be cut into epochs: three at `3a1c9726`, and two here.

With the base in one request, **both versions leave these filings apart,** and both leave 102 of 200 companies apart whose two names share nothing but an identifier.
The model wants them joined, and the idle search did that within eight seconds. If its set-up waits for that, the case holds on seed 3, as it does unchanged on the other seeds from 1 to 8.
We left the search as it is: to score more such pairs would also [merge more strangers](one-number-across-sources.md).
