# The older version served a folder whose conversion had begun

- **Found by:** an independent test of upgrades.
- **Showed:** `coref serve` was rolled back to 0.2.0 before the conversion had ended. That version misread the new entries of the log, so 10 of 10 guarded rows replaced other people. It also dropped the new fields of the backups' state, so neither version could use the target again.
- **Cause:** A service claimed its folder by writing the newest manifest again. That kept older builds off only if the manifest's own version had changed, and this time only other formats had.
- **Fix:** Each manifest names the format of the build that wrote it, beside that of its snapshot, and a reader checks both. So any later change of a format guards the folder at once. Manifests now have version 7, which the builds that lack this check refuse. A marker file, as a node has, would not do: no released `coref serve` looks for one.
- **Test:** `old-version-runs-during-a-conversion`, and `ManifestTest`.
- **Cost:** Some 100 bytes in each manifest during an upgrade, before compression. At first every manifest had them, and `ClusterStorageTest` then found 3% more bytes of pages than it allows.
