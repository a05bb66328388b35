# A second address held a correction back

- **Showed:** `second-address-holds-a-correction-back`, found by an independent test of tables. A renamed company with a new mailing address, and two typos in Chinese and Korean names, became conflicts.
- **Cause:** all address columns were joined into one value, and any other syllable counted against a row.
- **Fix:** only the main address is compared (`AddressColumn`). Accepting any equal address would let the clients of one agent pass. A given name whose romanization gains or loses one letter counts neither for nor against.
- **Test:** that case; `PartyComparisonTest`.
- **Cost:** two people with such names pass for one if nothing else in their rows differs. Other mistyped characters still need support.
