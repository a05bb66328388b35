# The table of users kept every name that it ever had

**How it showed.** Found by reading the code. A full table gives a removed user's place to a new one, but `changedAt` and `everRestricted` kept the name for good, and every gateway holds the table.

**Cause.** They keep [a late try](late-request-undoes.md) from bringing the user back, and had no limit.

**Fix.** They keep the newest 10,000 such names. Older ones are merged into one entry, with the highest of their tickets, which counts for every unknown name. So a late try is still refused.

**Test.** `UsersTest.namesThatHaveLostTheirPlaceDoNotPileUpAndNoLateTryBringsOneBack`.

**Cost.** A service that has had over 20,000 names needs a ticket to add a user. `coref user set` draws one.
