# A time names a much earlier epoch

**Found by** a check of the promises at `7a15e1ea`, on five nodes under faults.

**How it showed.** 32 of 33 requests for the changes since a time began at an older epoch than clients had seen by then, such as 1 in place of 12. So changes were repeated, and none was skipped. Epochs came about once a second, and the machine's wall clock jumped ahead at least twice, by 16 to 19 s. Two runs with slower epochs did not show it.

**Cause.** Not known. The likeliest is [the fix that dates an epoch by when it could be read](changes-since-a-time-skip-an-epoch.md).

**Fix.** None yet.

**Test.** None yet.
