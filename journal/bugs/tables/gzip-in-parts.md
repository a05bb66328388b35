# A damaged gzip file passed for a shorter one

- **Showed:** exit 0, with 100 of 300 rows.
- **Cause:** the JDK's reader takes a bad header of a later member for the end.
- **Fix:** `StrictGzipInputStream`, for tables and NDJSON. It also reads from a pipe.
- **Test:** `TableMentionReaderTest.everyMemberOfAGzipFileIsReadOrTheFileIsRefused`.
- **Cost:** Anything but zeros after the last member is refused.
