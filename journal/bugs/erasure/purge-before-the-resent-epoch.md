# `purge --wait` returned while the log held an erased line that was sent again

- **Showed:** `purge-before-the-resent-epoch`, found by a tester of the operator's tools. It said that no disk had the bytes.
- **Cause:** the command trusted a count of 0 from before any epoch had read that line.
- **Fix:** it waits until an epoch has taken its request, and with it all that was acknowledged before.
- **Test:** `test_purge_waits_until_its_request_is_taken` in `acceptance/test_commands.py`.
- **Cost:** the command needs a distributor even if nothing is pending.
