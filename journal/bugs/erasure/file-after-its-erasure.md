# A new file's numbered rows vanished under the ids of erased ones

- **Showed:** `file-after-its-erasure`, found by a tester of the clients. 30 rows were acknowledged, and 10 stored.
- **Cause:** the check for an earlier file took an erased id for the same row.
- **Fix:** a file with erased ids is refused unless another row shows that it is the same file. Then the command says how many rows stay erased.
- **Test:** `test_rows_under_erased_ids_are_not_dropped_in_silence` in `acceptance/test_commands.py`.
- **Cost:** sending a file again of which every row is erased exits 2.
