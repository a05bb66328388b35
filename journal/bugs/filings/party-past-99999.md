# Parties got numbers that no other command knew as a party's

- **Found by:** the testers' report on extreme use.
- **Showed:** `--replace` withdrew `F#100000`, and its erasure kept no fingerprint.
- **Cause:** Admission counted without a limit, and `PartyId.parse` takes five digits.
- **Fix:** After 99,999, new parties get the unused numbers below it. If none is left, they are withheld and reported. Parsing more digits would have made a filing of all ids such as `crm#1234567`, with a note for every 50 of them.
- **Test:** `PartyNumberingTest`, `party-past-99999-is-withdrawn-or-returns`.
- **Cost:** A number above 99,999 that 0.4.0 has given keeps its party, but `--replace` still takes it for an id that the files lack.
