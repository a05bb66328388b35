# Newcomers were taken for erased parties, and erased parties for newcomers

- **Found by:** the known issues, and the testers' reports on the admitted bugs and on the operator's tools.
- **Showed:** 6 of 6,000 successors of erased directors were stored nowhere, with exit 0. An erased party was served again after a typo and a change of order, under quite another name, or when a restore or a salvage had lost her fingerprint. A unit test even passed with the erased party served and her namesake dropped, since it compared only numbers.
- **Cause:** The numbering decided every doubt: by some 800 respellings against 16 bits, or by the place.
- **Fix:** [It withholds a doubtful party, and says so](../../parties-of-a-filing.md#erased-parties).
- **Test:** `AllFilingHistoriesTest`, `PartyNumberingTest`, `withheld-party-is-stored-with-an-id`, `renamed-erased-party-returns`, `erased-party-returns-in-another-place`, `newcomer-is-dropped-for-an-erased-party`.
- **Cost:** Once a feed has dropped an erased party from a filing, each new party of that filing needs an id.
