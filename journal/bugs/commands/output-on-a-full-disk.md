# A result that could not be written gave exit 0

- **Showed:** with standard output on a full disk.
- **Cause:** `PrintWriter` swallows errors.
- **Fix:** `ExitCodes.run` checks it after every command.
- **Test:** `test_commands.py`, `test_a_result_that_cannot_be_written_is_a_failure`.
- **Cost:** A reader that closes the pipe early, such as `head`, makes the command exit 1.
