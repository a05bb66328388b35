# Parquet compressed with Brotli was refused

- **Showed:** exit 2, as if the file were damaged. Found by a tester of the commands.
- **Cause:** the library's Brotli needs a native codec, which we do not bundle.
- **Fix:** `ParquetCodecs` decodes it with Google's decoder in plain Java.
- **Test:** `test_commands.py`, `test_parquet_is_read_in_each_of_its_compressions`.
- **Cost:** a jar of 0.1 MB.
