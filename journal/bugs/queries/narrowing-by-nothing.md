# `attr.birth_date=` narrowed nothing

- **Showed:** `narrowing-by-nothing`, found by a tester of the clients. The search answered as if every namesake met the condition.
- **Cause:** the empty parameter was dropped before the search could refuse it.
- **Fix:** it gets the 400 that a blank one got. Other empty parameters still count as missing, also `token` and a form's `queries`, which the first fix missed (`empty-token-in-a-url`, by a tester of it).
- **Test:** `QueryEndpointsTest.aBadRequestIsToldWhatToMend`, and `UsersTest` for the token.
- **Cost:** none.
