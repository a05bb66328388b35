# A "same" that a salvage had revoked still held a stranger

- **Found by:** a review of the admitted limits.
- **Showed:** The stranger stayed in a settled snapshot, with a gain of -86,821.
- **Cause:** The salvage rewrote the decision's state, and regrouped nothing.
- **Fix:** It marks the decision as stale, so that the salvage's epoch regroups the other mention as after any revocation.
- **Test:** The case. `SalvageTest` had required that no survivor changes its id. It now requires that of all other entities, and that the feed tells of each split.
- **Cost:** Such an entity splits in the salvage, and a part gets a new id.
