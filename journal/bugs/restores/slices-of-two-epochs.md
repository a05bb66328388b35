# Slices of two epochs all exited 0, and restored nothing

- **Showed:** four commands exited 0.
- **Cause:** `--part` took the newest epoch, and `--some-slices` ignored what the service had.
- **Fix:** slices need `--epoch`, and a slice of another export is refused.
- **Test:** `test_commands.py`, `test_slices_have_to_be_of_one_epoch`.
- **Cost:** Scripts that export slices have to name the epoch.
