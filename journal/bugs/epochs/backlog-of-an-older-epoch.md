# The backlog could say 0 for an epoch that lacked the mentions

- **Showed:** found by a tester of the core, by reading the code. A client that then read that epoch would miss what it had sent.
- **Cause:** a cluster's appender forgets a stream once a later cut holds it. That could happen between learning the epoch and counting.
- **Fix:** if nothing waits, the gateway learns the epoch again, and names that one.
- **Test:** `IngestEndpointTest.anEmptyBacklogNamesAnEpochThatHoldsItAll`.
- **Cost:** a second read of the epoch pointer for such an answer.
