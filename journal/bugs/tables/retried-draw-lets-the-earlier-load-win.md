# A repeated draw let the earlier load win

**Found by** the tester of clients and connectors.

**It showed** when the answer to a command's first request was lost, and a second command ran before the retry: 20 of 20 corrections were undone.

**Cause.** Each try of `POST /v1/loads` drew a new, higher number.

**Fix.** All tries of a request share an `Idempotency-Key`, and the service answers a retry as it did the first try. `DrawnNumbers` keeps the last 4,096 numbers in 64 small notes, so the clients of many nodes seldom meet.

**Cost.** A draw reads and writes one note more, of up to 2 KB.

**What is left.** A command whose first try never reached the service begins, for the service, with the try that does. So does one whose gateway died between drawing and noting.

**Test.** The case of this name, and `LateWithdrawalTest`.
