# A replay gave a party a second id

- **Found by:** the new case `filings-of-0.4.0-stay-whole`.
- **Showed:** a line gave one party the id `DOC#99999`, and a correction named it without an id. After a restore to a time, the filing's parties had other ids than before. Two such lines in one epoch gave that party a second id too.
- **Cause:** so that a line does not withdraw its own party, the numbering ignored all plain mentions of that line's epoch. It ignored them for later lines of the pass too.
- **Fix:** such a mention is taken just after its line.
- **Test:** `PartyNumberingTest`, and that case.
