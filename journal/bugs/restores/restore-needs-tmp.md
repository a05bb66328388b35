# A restore put replaced revisions into the system's temporary folder

- **Showed:** found by reading the code, and then `restore-needs-tmp`. A command that sent a slice again, or joined a restore, downloaded the replaced revisions into that folder, whatever `--tmp` said.
  If it could not be written, a published restore exited 1. A command that was stopped meanwhile would have left the text there, where no erasure reaches it.
- **Cause:** [the check](better-slice-is-skipped.md) used a file only to learn its length.
- **Fix:** it counts the bytes, and keeps none.
- **Test:** the case, which is in `cases/ci.txt`.
- **Cost:** none.
