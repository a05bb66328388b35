# Of two tunings at once, one was lost

**Found by** an independent test of the operator's tools.

**How it showed.** A strictness that was confirmed with 202 was undone by a request that sent only answers, in 9 of 10 pairs.

**Cause.** Each request read the tuning, changed a part, and stored the whole.

**Fix.** A `TuningRequest` says which parts it sets, and is merged into the stored one by compare-and-set.

**Test.** `tunings-at-once-lose-one`.

**Cost.** The stored request has one more byte.
