# `cluster up` on an existing folder ignored its settings

- **Showed:** `--set`, `--memory`, `--cores` and `--lost-after` had no effect, with exit 0.
- **Cause:** only new nodes' settings were written.
- **Fix:** they change the existing nodes, which have to be down; with a larger `--nodes` they are for the new ones. Another `--port` or other `--zones` are refused.
- **Test:** `LocalClusterFolderTest.givenSettingsChangeTheExistingNodes`.
- **Cost:** None.
