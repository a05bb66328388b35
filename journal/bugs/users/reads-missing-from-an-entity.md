# The trail of an entity lacked two kinds of read

**Found by** a reader of the audit trail's code.

**How it showed.** With searches logged, `coref audit --about ENTITY` listed neither a request for that entity's suggestions that found none, nor a download that held the entity.

**Cause.** An entry took its entities from the path and from the answer, and this request names its entity in a parameter. A download's entry had only its route, and `latest` for its epoch.

**Fix.** The first entry has the id. A download's has its epoch, range and slice, and `--about` an entity lists every download.
Listing a download's entities was not built: the trail is kept for ever, and each export would add some 13 bytes for every entity.

**Test.** `UsersTest.theTrailOfAnEntityHasItsSuggestionsAndTheDownloads`.

**Cost.** `--about` also lists downloads whose epoch or slice lacked the entity.
