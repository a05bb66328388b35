# A late try of `user remove` undid a later grant

- **Showed:** found by a tester of the clients, by reading, and then in the test. The README called the command safe from late tries.
- **Cause:** a removal took no ticket, so that a user could not hold it off with changes of their own.
- **Fix:** the command and the Python client send one. A removal yields only if another removal came after its ticket, and the user has been given rights since.
- **Test:** `UsersTest.aLateTryOfARemovalUndoesNoGrantThatFollowedIt`.
- **Cost:** one more request, and one more entry in the table of users. Against a service of version 0.1, use that version's command.
