# A 429 blamed the speed of resolving when the disks were full

- **Found by** the testers' report on routine operations.
- **Showed:** while full disks held ingest back, most refusals said "Mentions are coming faster than they can be resolved".
- **Cause:** the backlog's limit is the lesser of what an epoch takes and what the disks have room for, and both had one message. So had a request that waited too long for a parser.
- **Fix:** each of the three has its own.
- **Test:** `IngestEndpointTest.aBacklogThatTheDiskLimitsIsRefusedInTheDisksName`.
