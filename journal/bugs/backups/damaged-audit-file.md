# `verify` passed an export whose trail was cut short

- **Showed:** the restore then failed, or lost entries. A changed `epoch` in `snapshot.json` passed too.
- **Cause:** neither had a digest.
- **Fix:** `audit_digest` and `header_digest` in `snapshot.json`. In older exports each line of the trail has at least to be an entry; a cut at the end of a line cannot be seen there.
- **Test:** `ClientTest.verifyNoticesAChangedTrailOrEpoch`.
- **Cost:** Two more fields, which older versions ignore.
