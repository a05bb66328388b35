# The fix of `dead-link-in-a-folder` refused some of Hadoop's globs

- **Showed:** `globs-of-hadoop`, found by a tester of the fixes of the clients. `{2025/12,2026/01}/*` exited 1.
- **Cause:** the search for dead links used Java's globs.
- **Fix:** it uses Hadoop's. Inside braces that span several names it finds none.
- **Test:** `test_a_glob_is_hadoop_s` in `acceptance/test_commands.py`.
- **Cost:** none.
