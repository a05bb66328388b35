# Neighbouring machines held all copies of a shard

**Found by** the testers' reports on shapes and speed.

**It showed** without zones: 21 of 23 adjacent pairs of nodes served some shard alone.

**Cause.** The planner broke ties by name.

**Fix.** [Ties go by a hash, and existing clusters exchange servers gradually](../../scattering-copies.md). A cluster of 32 nodes or more without zones is warned.

**Test.** `AdjacentMachinesTest`.
