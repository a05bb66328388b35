# Python merged an entity as it was before the caller saw it

- **Showed:** `python-merge-leaves-mentions-behind` and `python-merge-refuses-fresh-entities`, found by an independent test of the clients and connectors. A merge of 10 and 6 mentions gave entities of 11 and 5. A merge with a new entity got a 404.
- **Cause:** of the two entities' epochs, `merge` sent the earlier.
- **Fix:** it sends the later, and both as `seen`. The service checks each entity for merges and splits since its own epoch.
- **Test:** those cases; `test_a_merge_is_refused_if_the_entity_that_was_fetched_first_has_been_merged_since`.
- **Cost:** new mentions that joined the first entity between the two epochs are bound too, since a stored decision has one epoch.
