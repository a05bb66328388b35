# A part read its files otherwise than one client would

- **Showed:** leads of independent tests of S3 and of files. With `--type` and a folder of tables and NDJSON, a part that got only NDJSON took it for a table. And a partition such as `_batch=7` was skipped.
- **Cause:** the formats were decided from a part's own files. Every name with a leading underscore counted as Hadoop's bookkeeping.
- **Fix:** the formats are decided from all files. A folder with `=` in its name is a partition.
- **Test:** `test_each_part_reads_its_files_as_one_client_of_the_folder_would`.
- **Cost:** each part reads the start of every file whose name does not tell its format. Spark's `*` still leaves such a partition out.
