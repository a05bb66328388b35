# `--out /dev/stdout >> FILE` destroyed the file

- **Showed:** `appended-output`, found by a tester of the clients. Its 1,000 earlier lines were gone.
- **Cause:** an open file was opened again, with truncation.
- **Fix:** a stream is opened for appending.
- **Test:** `test_an_output_that_is_appended_to_keeps_its_lines` in `acceptance/test_commands.py`.
- **Cost:** none.
