# Search and screening did not know a mention's aliases

**Found by** an independent test of the answers.

**How it showed.** A search for a stored `alias` found nothing, and screening gave it a `name_score` of 0, although the model compares such names.

**Cause.** Only a mention's `name` was indexed.

**Fix.** `DeclaredNames` gives the other names to the index as well as to the model.

**Test.** The case `alias-is-missed`.

**Cost.** One more posting for each alias. The index is built again at the upgrade.
