# Answered reads had no audit entry after a crash

**How it showed.** `logged-reads-and-a-crash`: 112 of 200 entries were missing.

**Cause.** Entries were stored once a second, after the answers.

**Fix.** A logged read is answered once its entry is durable. Reads that wait together share a write.

**Test.** `UsersTest.aLoggedReadIsNotAnsweredWithoutItsEntry`.

**Cost.** With logging on, each read waits for a synced write, and gets a 503 while the trail cannot be written.
