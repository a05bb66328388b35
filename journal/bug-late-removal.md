# A late try of `user remove` undid a later grant

- **Showed:** found by a tester of the clients, by reading, and then in the test. The README called the command safe from late tries.
- **Cause:** a removal took no ticket, so that a user could not hold it off with changes of their own.
- **Fix:** the command and the Python client send one. A removal yields if somebody other than the user has changed their rights since its ticket, and they have any.
  At first it yielded only after another removal, which missed a command that was ended (`only-try-of-a-removal-comes-late`, found by the fix's tester).
- **Test:** `UsersTest.aLateTryOfARemovalUndoesNoGrantThatFollowedIt`.
- **Cost:** one more request, and one more entry in the table of users. Against a service of version 0.1, use that version's command.
