# A key of over 50,000 bytes made its entity unreadable

- **Showed:** `long-key-hides-entity`, found by a tester of the clients. `coref search` failed for all namesakes, and with logged searches the mention got 503.
- **Cause:** Jackson limits a name's characters where mentions come in, and its bytes where answers are read.
- **Fix:** whatever reads answers or exports has no such limit.
- **Test:** `test_a_long_key_hides_no_entity` in `acceptance/test_commands.py`.
- **Cost:** none.
