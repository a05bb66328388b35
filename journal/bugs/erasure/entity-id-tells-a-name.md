# An entity's id lets a reader test a guess at an erased name (open)

**Found by** the testers' report on the manual's promises.

**How it showed.** The first four digits of the id singled out the erased name among 500.

**Cause.** An id is drawn in the bucket of its name's home, whose hash has no key.

**Fix.** None yet. The id is the key of the entity's row, and the search draws its random numbers from it. A keyed home would make a service's entities depend on its secret, and differ from those of `resolve`. A keyed *shown* form leaves the search alone, and is the way to try; it has to tell old ids from new ones, in exports too.

**Test.** `entity-id-tells-whom-an-erasure-named` is expected to fail.
