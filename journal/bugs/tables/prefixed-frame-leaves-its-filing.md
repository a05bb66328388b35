# A frame with a prefix left its stored filings

- **Showed:** `prefixed-frame-leaves-its-filing`, found by an independent test of tables. With `id_prefix="crm-"`, 10 of 10 filings were parted, and 20 of 20 rows with revisions conflicted.
- **Cause:** the service recognized a prefix in a filing's id only if it ended in a colon.
- **Fix:** the client puts `::` after any other prefix in `doc`, and the service recognizes that. Accepting any start that id and `doc` share would drop a correction of filing 5 to 15 in row 12.
- **Test:** that case.
- **Cost:** such a filing is named `crm-::5`.
