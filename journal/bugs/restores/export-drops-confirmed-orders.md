# The restore of an export undid an erasure from before the export

- **Found by:** an independent test of the exports.
- **Showed:** The erased mention answered 200, and a strictness of 6 came back as 0.
- **Cause:** An export has the newest snapshot, which can be two epochs or a whole refit behind the confirmed requests.
- **Fix:** An administrator's export has `orders.ndjson`, from `GET /v1/orders`, and the restored epoch applies it. The trail's `erase` entries would not do, since refused requests have them too. Waiting for the epochs would make an export impossible when they are stuck.
- **Test:** The case, and `RestoreTest`.
- **Cost:** Exports have format 4, and read the trail twice. A reader's export, and one without the trail, lack the file. New decisions that wait are left out, like the mentions that they may name.
