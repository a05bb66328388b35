# Filings with a high number of their own held all epochs

- **Found by:** the testers' report on extreme use.
- **Showed:** 2,000 filings, each with an id such as `DOC#54321`, were in no snapshot after two minutes.
- **Cause:** The numbering asked for every number up to the noted one, from the start, in each of eight rounds.
- **Fix:** [The notes form a tree](../../parties-of-a-filing.md#finding-the-numbers), and no number is asked for twice. Such a filing takes under 260 look-ups for some 200,000, and the case 8 s.
- **Test:** `PartyNumberingTest`, `high-party-numbers-stall-the-epochs`, `filings-of-0.4.0-stay-whole`.
- **Cost:** Up to two more rows for an id that ends in `#` and a number of 50 or more, shared by the 50 numbers around it. An upgrade scans the ids once.
