# A strictness that was set before a restore wiped the restored weights

**Found by** an independent test of the operator's tools.

**How it showed.** An unasked refit dropped all that was learned from answers, and 20 of 5,000 mentions changed their entity.

**Cause.** On the empty service the strictness was stored as a whole tuning, with "nothing learned".

**Fix.** Only the parts that a `TuningRequest` sets are laid over the snapshot's tuning.

**Test.** `strictness-wipes-restored-weights`.
