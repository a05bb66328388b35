# A conditional format replaced a cell's own

**Found by** the tester of clients and connectors.

**It showed** as 20 dates of birth that were stored as serial numbers.

**Cause.** The library puts the number formats of cells and of conditional formats into one map, although their ids can be equal.

**Fix.** `WorkbookParts` reads those of cells by themselves.

**Test.** The case of this name.
