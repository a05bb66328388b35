# `cluster down` through a link stopped nothing

- **Showed:** it exited 0, and the nodes went on.
- **Cause:** processes were matched by the path as it was typed.
- **Fix:** the folder goes by the name under which it was founded.
- **Test:** `LocalClusterFolderTest.aLinkLeadsToTheSameNodes`.
- **Cost:** None.
