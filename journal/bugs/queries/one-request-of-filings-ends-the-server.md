# One request of filings ended each server to which it was sent

**Found by** an independent test of bursts and limits.

**How it showed.** A legal body of 31 MB, with 1,000 filings of 15 parties and 30 kB of text each, ended the server with an OutOfMemoryError. Sent again to the next node, it ended all three.

**Cause.** Only the bytes received were counted. Each party gets a copy of its filing's fields, which made 450 MB.

**Fix.** Each batch for the log is charged to [the gateway's memory](../../memory-of-requests.md) as it is made, and no parsed mentions are kept. The rows of a list to screen are charged too.

**Test.** The case `one-request-of-filings-ends-the-server`; `RequestMemoryTest.filingsAreChargedForWhatTheyExpandTo`.

**Cost.** Such a body gets a 413, and has to be sent in parts.
