# Bad mentions spoiled an identifier for good

**How it showed.** `spoiled-identifier`: 100 strangers gave a company's number. After they were erased and purged, and after a refit, the number was still ignored.

**Cause.** Each model took over its predecessor's common values, and the sketches that find them forget nothing.

**Fix.** When a refit's model takes over, as one does in each purge, `RecountCommonValues` counts the holders of each listed value among the mentions as they are now. A value with under eight bearers in its sample leaves the list, and its sketch is deleted.
Its holders are resolved again in the same epoch.

**Test.** `CommonValuesTest.aRefitTakesAnIdentifierOffTheListOnceItsWrongHoldersAreErased`.

**Cost.** If the list is not empty, a refit and a purge scan all mentions once more, and twice if the list changes.
