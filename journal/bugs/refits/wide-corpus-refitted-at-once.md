# A small corpus of long mentions was refitted at once, and ran out of memory

- **Showed:** seen by a tester of long chains. `coref serve --shards 4` with a heap of 128 MiB got 10,000 mentions of 384 values each, 500 at a time. Epochs ran out of memory several times each before they went on. Nothing was lost.
- **Cause:** whether a refit is made within one epoch went by the number of mentions alone, though a refit's slices also go by their bytes.
- **Fix:** a corpus whose long mentions are more than one slice may take is refitted in slices.
- **Test:** `RefitControllerTest.aTinyCorpusIsRefittedAtOnceOnlyIfItsTextFitsOneSlice`.
- **Cost:** such a corpus keeps its old model until a lull, as a large one does, and its refit takes several epochs.
