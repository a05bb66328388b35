# Under a feed, the merges that days put off were never made

- **Found by** the testers' reports on speed and on routine operations.
- **Showed:** of 24 days in a row, four took up to 2.8 times as long as the others, and all mentions were refused for 100 s.
- **Cause:** those merges waited for 50 s without any epoch, which came only once the disks were full.
- **Fix:** a feed's epochs and the days [each take a share](../../days-in-a-row.md).
- **Test:** `OwedMergesTest`, `DiskBudgetTest`, `BorrowedReserveTest`.
