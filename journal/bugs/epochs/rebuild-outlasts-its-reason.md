# A rebuild went on after the files had returned

- **Found by:** the testers' report on the shapes of clusters.
- **Showed:** a minute after both nodes were back, a mention still waited for the rebuild.
- **Cause:** the loss was only asked about before and after it.
- **Fix:** a rebuild of derived tables alone runs on workers that abandon their stage once the monitor lists no loss. Its files are deleted.
- **Test:** the case `rebuild-goes-on-after-the-files-return`, and `EpochLoopTest`.
- **Cost:** it is abandoned even if it is nearly done.
