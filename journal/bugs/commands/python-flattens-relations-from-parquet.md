# Python stored relations from Parquet as text

**Found by** the tester of clients and connectors.

**It showed** with `read_parquet(f).to_dict("records")`: none of 10 companies had its owner.

**Cause.** pandas gives a list as an array, and whatever JSON could not write became text.

**Fix.** An array that holds dicts is written as a list.

**Test.** The case of this name.
