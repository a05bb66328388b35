# A salvage led an ambiguous id to somebody else

- **Found by:** the testers' report on the operator's tools.
- **Showed:** an id that was shown for a son's 6 filings and his father's 2 answered 300, and after the salvage opened the father.
- **Cause:** the histories were counted again from the former ids that survived, so a loss raised the survivors' share.
- **Fix:** see [the decision](../../doubt-about-ids.md).
- **Test:** `IdHistoryTest.aRecountAfterALossMakesNoIdMoreCertain`, and the cases `salvage-leads-an-ambiguous-id-to-somebody-else` and, for an id that stays in use, `salvage-forgets-whom-a-live-id-named`.
