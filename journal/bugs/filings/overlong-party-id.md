# A party's id of 257 bytes stopped every export

- **Found by:** the testers' report on extreme use.
- **Showed:** A filing with a `doc` of 254 bytes got a tenth number. Exports, its erasure and `source drop` then failed.
- **Cause:** The gateway checked the id of the party's place, and admission gave a longer one.
- **Fix:** The limit counts an ending that admission gives as `#1`. Refusing such filings would not have helped a service that has one stored.
- **Test:** `PartyIdTest`, `overlong-party-id-stops-every-export`, `filings-of-0.4.0-stay-whole`.
