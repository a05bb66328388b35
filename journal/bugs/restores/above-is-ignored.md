# `restore --above` was ignored on a second run

- **Showed:** exit 0, at an epoch that clients had seen.
- **Cause:** a restore that was under way was taken for the same one.
- **Fix:** `GET /v1/restore` says `above`. The command exits 1 if that is too low, and again if the restored epoch is.
- **Test:** the case.
- **Cost:** One more field.
