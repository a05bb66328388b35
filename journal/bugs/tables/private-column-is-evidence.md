# A column `_email` was read as `email`

**Found by** an independent test of the answers.

**How it showed.** A search by a clerk's address found all whom the clerk had filed.

**Cause.** Only top-level fields of JSON were checked for the underscore. Tables and frames dropped it, and in `attrs` it was punctuation.

**Fix.** Tables and frames keep it, and `MentionAttributes` leaves such attributes out. `_id` is still the id of a table that has no other.

**Test.** The case `private-column-is-evidence`, and `FeaturesTest`.

**Cost.** Rows that were loaded earlier keep the key without its underscore until they are sent with a higher revision.
