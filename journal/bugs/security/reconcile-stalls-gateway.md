# One reader could close a node to everybody

**How it showed.** `reconcile-stalls-gateway`: eight legal queries held the event loop for 24 s. `held-connections`: 4,200 stalled uploads, and no other request was answered.

**Cause.** A property's values were joined in quadratic time. A connection that waited for its body was not idle, so the newcomer was always the one to make room.

**Fix.** The values are joined once, and a query has up to 1,000. When connections run out, one goes of the idle ones or of one caller's unfinished uploads, whichever are more.
A small body now counts against the 64 MiB in flight until it is answered, so waiting queries cannot fill the heap either, and one caller's take 8 MiB at most.
Nor can one caller take all 64 streams: each leaves as many to the others as it has.

**Test.** `HostileClientsTest`: `aReconciliationOfVeryManyValuesIsRefused`, `stalledUploadsMakeRoomForOthersAndForAnotherCallersUpload`, `oneCallerLeavesStreamsToTheOthers`, `oneCallersQueriesLeaveMemoryToTheFeeds`.

**Cost.** A query with over 1,000 values gets a 413. One caller gets 32 streams at a node, and not 64.
