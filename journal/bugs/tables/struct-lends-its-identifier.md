# A struct about somebody else lent a row its identifier

- **Showed:** `struct-lends-its-identifier`, found by a tester of the clients. With `appointed_at: {name, identifier}`, each board became one entity.
- **Cause:** [the fix for nested columns](nested-columns.md) took every entry for a fact of the row.
- **Fix:** a struct's or dict's keys get the column's name in front, as flat columns would have it, unless that is `attrs` or the like.
- **Test:** `test_a_frame_and_its_parquet_give_the_same_mentions` in `acceptance/test_commands.py`.
- **Cost:** a row's own facts in a struct of another name count as unknown attributes. Rename the column.
