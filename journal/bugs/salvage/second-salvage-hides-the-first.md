# A second salvage hid what the first had given up

- **Showed:** `second-salvage-hides-the-first`, found by a tester of the operator's tools. `coref salvage` gave up 2,591 mentions, and said that it had given up none.
- **Cause:** further damage was listed as the salvage was published. The command consented to that too, and printed only the last list, which had replaced the first.
- **Fix:** it prints each list before its next consent. A consent names the last salvage that it has seen, and is refused if there has been another.
- **Test:** `SalvageCommandTest`, and `SalvageTest.aConsentThatHasNotSeenTheLastSalvageIsRefused`.
- **Cost:** `POST /v1/salvage` has the parameter `after`.
