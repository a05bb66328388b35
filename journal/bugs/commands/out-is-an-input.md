# `resolve --out` wrote over its input

- **Showed:** through a link, or as the model, with exit 0.
- **Cause:** paths were compared as text, and without the model or the other outputs.
- **Fix:** outputs are compared, as files, with the inputs, the model and each other, also on Spark. An output is synced with its folder, and replaces the target of a link atomically.
- **Test:** `ResolveCommandTest.anOutputIsNeitherAnInputNorAnotherOutputByAnyName`; `test_commands.py`.
- **Cost:** One more sync.
