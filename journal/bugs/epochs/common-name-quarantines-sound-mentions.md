# A very common name had sound mentions quarantined

**Found by** the testers' report on shapes.

**It showed** in an epoch of several passes: the second threw again and again, and 25,239 of 800,000 mentions went into quarantine.

**Cause.** A full list keeps a mention out of the index until a later pass. If that pass moved the mention, it was moved *from* no entity, whose key is -1.

**Fix.** One function brings a mention from where the index has it to its entity, for changed and for resumed mentions. `Sharding.shardOf` refuses a negative key.

**Test.** `PostponedWorkTest` crosses three reasons for putting work off with five things that a later pass can do, and checks the derived tables against the record. Seven of its 15 pairs failed.
