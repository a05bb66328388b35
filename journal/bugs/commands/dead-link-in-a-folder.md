# `resolve FOLDER` passed over a link that led nowhere

- **Showed:** `dead-link-in-a-folder`, found by a tester of the clients. 100 of 200 rows were resolved, with exit 0.
- **Cause:** both listings kept only regular files.
- **Fix:** a dead link or a pipe in a local folder, or among the matches of a glob, is refused.
- **Test:** `test_a_dead_link_in_a_folder_is_refused` in `acceptance/test_commands.py`.
- **Cost:** none.
