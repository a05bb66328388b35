# A late try of `user remove` undoes a later grant

- **Showed:** `only-try-of-a-removal-comes-late`, found by a tester of the clients. The README had called the command safe from late tries.
- **Cause:** a removal took no ticket, so that a user could not hold it off with changes of their own.
- **Fix:** the command and the Python client send a ticket, and the removal gets a 409 if the user was given rights or a token since. Only a client that is still running sees that, and it tries again with `overrule=true`.
  That try yields only to later grants by the same token. The user's name would not do, since an administrator can make a token in any name.
- **Test:** that case, `second-account-holds-off-a-removal`, and `UsersTest.aLateRemovalUndoesNoGrant...`.
- **Cost:** one more request for a removal, a ticket for each new token, and an entry in the table for each user and credential that has granted them something.

## What is left

A `DELETE` without a ticket cannot be told from a new one: [the proof for decisions](late-request-undoes.md#why-no-fix-is-possible) holds for it too.
And if another administrator's grant races the command, its second try is delayed, and another administrator grants again, that try undid the grant. [A pause of the grants](late-second-try-of-a-removal.md) has since replaced `overrule`.

## What failed first

Two fixes gave the removal a ticket, and both are undone. With the first it yielded only after another removal, which missed a command that was ended.
With the second it yielded to any change by somebody else. Its tester then made a second account, and held off 12 of 12 removals (`second-account-holds-off-a-removal`).
An administrator who cannot be removed is worse than a user who has to be added again.
