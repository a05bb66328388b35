# Many attribute keys exhausted the heap in the fit

**How it showed.** `many-keys`: with 1.2 million distinct keys the fit ran out of memory. One such error ended the thread that accepts connections, so `serve` lived on but was deaf.

**Cause.** The fit held every field of the sample, and a table of counts for each key.

**Fix.** It counts the keys first, and reads only the fields of the 512 commonest (`TrainingSample.fit`). It learns about 50 at most, as before. And `serve` exits with 3 if any thread dies of an `OutOfMemoryError`.

**Test.** `TrainingSampleTest.theFitHoldsTheValuesOfBoundedlyManyKeys`. The exit has no test.

**Cost.** The sample is decoded once more.
