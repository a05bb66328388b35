# One reader could close a node to everybody

**How it showed.** `reconcile-stalls-gateway`: eight legal queries held the event loop for 24 s. `held-connections`: 4,200 stalled uploads, and no other request was answered.

**Cause.** A property's values were joined in quadratic time. A connection that waited for its body was not idle, so the newcomer was always the one to make room.

**Fix.** The values are joined once, and a query has up to 1,000. When connections run out, one goes of the idle ones or of one caller's unfinished uploads, whichever are more.
A small body now counts against the 64 MiB in flight until it is answered, so waiting queries cannot fill the heap either.

**Test.** `HostileClientsTest`: `aReconciliationOfVeryManyValuesIsRefused`, `stalledUploadsMakeRoomForOthersAndForAnotherCallersUpload`.

**Cost.** A query with over 1,000 values gets a 413.
