# Moving a long report changed its parties' ids

- **Found by:** the testers' reports on sources and on outside formats.
- **Showed:** `coref extract` wrote a report as `DOC` and `DOC-2`. After the file was moved, 55 parties had other ids, and an erased one was served again.
- **Cause:** The document was divided by the bytes of its mentions, which include the file's address.
- **Fix:** It is divided by its names and sentences alone. If the addresses then overfill a line, each keeps only its end. Dividing by offsets in the text would also have outlasted a change of `--model`, but no offset bounds a line without dividing many documents that are one filing today.
- **Test:** `test_name_types.py`.
- **Cost:** The border moves once for documents that 0.4.0 has divided, or nearly. It still moves if another model finds other names.
