# NDJSON in a zip was read as a table

**Found by** the tester of clients and connectors.

**It showed** in a zip, gzipped under a name without `.gz`, or in UTF-16. Notes become evidence, and filings on one line are bad rows.

**Cause.** Only the reader of tables could unpack and decode.

**Fix.** A file that passes for a table of JSON or for a zip is unpacked (`UnpackedFile`), and its kind is decided again as for a plain file. A plain file costs nothing more. A zip of NDJSON is read once more, to check it. A file in a folder whose name ends in `.json` is still not looked at, so it is refused if it is packed.

**Test.** The case of this name, and `InputOptionsTest`.
