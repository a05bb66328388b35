# After an upgrade, a revocation stopped all epochs

**Found by** an independent test of the decisions.

**How it showed.** Every epoch failed with "two tables have one id", also after a restart.

**Cause.** Table 56 was reused under a new name. The upgrade hides its old rows, but the old files still list the old name.

**Fix.** The table keeps its stored name.

**Test.** `upgrade-with-a-contradicted-merge-stops-epochs`.

**Cost.** None.
