# An upload that stopped kept its connection for four minutes, and not two

- **Showed:** `timed-out-upload-stays-open`, found by a tester of the promises. The 408 came in time.
- **Cause:** its answer began the idle time anew.
- **Fix:** a 408 closes the connection.
- **Test:** `IngestEndpointTest.aBodyThatNeverEndsIsGivenUp`.
- **Cost:** none.
