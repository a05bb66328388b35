# `ingest --wait` exited 0 after a salvage had given up its mentions

**Cause.** The salvage's cut steps over the lost entries, so nothing seemed to wait.

**Fix.** The Java and the Python client read `last_salvage` before they send and before they return, and fail if it has changed.

**Test.** `SalvageTest.ordersOutlastTheLogAndAWaitingFeedHearsThatItsMentionsDidNot`.

**Cost.** Two more requests. A feed fails also if the salvage gave up none of its mentions.
