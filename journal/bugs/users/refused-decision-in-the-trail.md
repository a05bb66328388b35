# The trail had a decision that was refused for its ticket

- **Showed:** `refused-decision-in-the-trail`, found by a tester of the core. The answer was 400, "Nothing was changed".
- **Cause:** the entry was written before the ticket was checked.
- **Fix:** the ticket is checked, or drawn, first.
- **Test:** `UsersTest`, the 400 for a ticket that was never given.
- **Cost:** none.
