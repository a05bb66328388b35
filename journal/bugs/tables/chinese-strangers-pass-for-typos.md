# Chinese strangers passed for typos

- **Showed:** `chinese-strangers-pass-for-typos`, found by an independent test of tables. 19 of 2,000 replaced the stored person.
- **Cause:** each romanized syllable was allowed a typo, and none had to be equal.
- **Fix:** names in Chinese or Korean script are compared exactly, and names of only short words need an equal one. A first attempt asked for a listed family name too, but the list lacks most Chinese ones.
- **Test:** that case; `PartyComparisonTest`.
- **Cost:** a corrected character needs the support of another value.
