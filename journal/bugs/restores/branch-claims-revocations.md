# A restore of a branch claimed revocations that only its trunk had

- **Found by:** the tester of the operator's tools.
- **Showed:** it said that it had all revocations up to 32 s after a user's removal, and that user's token read again once the tokens were confirmed.
- **Cause:** the time came from the branch's trail alone.
- **Fix:** the time ends before the first revocation that only a trunk or a branch has. The operator repeats what came later, as after any restore: they are not applied. It costs one more read of each trail, and only if the target has a branch.
- **Test:** the case `branch-revives-a-removed-user`.
