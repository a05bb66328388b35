# A feed's terminal escapes were printed raw

- **Showed:** a field's name could set the operator's clipboard.
- **Cause:** messages quote their input.
- **Fix:** all that a command prints passes `TerminalWriter`, which escapes control characters.
- **Test:** `test_commands.py`, `test_a_feed_cannot_steer_the_terminal`.
- **Cost:** Usage messages have no colours.
