# A late try of `user remove` undoes a later grant

- **Showed:** `only-try-of-a-removal-comes-late`, found by a tester of the clients. The README had called the command safe from late tries.
- **Cause:** a removal takes no ticket, so that a user cannot hold it off with changes of their own.
- **Test:** that case was expected to fail. `late-tries` has replaced it, and tests what is promised instead.

## Given up

Two fixes gave the removal a ticket, and both are undone. With the first it yielded only after another removal, which missed a command that was ended.
With the second it yielded to any change by somebody else. Its tester then made a second account, and held off 12 of 12 removals (`second-account-holds-off-a-removal`).
An administrator who cannot be removed is worse than a user who has to be added again.
