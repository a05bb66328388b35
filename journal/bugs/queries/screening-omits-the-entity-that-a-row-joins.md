# A screening lacked the entity that the row joined once it was stored

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** 21 rows with a respelled name and the right birth date joined a listing that their screening had lacked.

**Cause.** Only the ten entities with the most shared keys were scored, whatever their source.

**Fix.** Within sources, all members of the row's blocks that pass the filter are scored. Without a filter, all are scored unless the row would join one of the first.

**Test.** The case `screening-omits-the-entity-that-a-row-joins`.
