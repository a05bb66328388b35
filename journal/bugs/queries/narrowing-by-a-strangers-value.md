# A narrowed search returned an entity that lacks the value

- **Showed:** 13 of 40,000 searches.
- **Cause:** a profile kept 23 bits of each term.
- **Fix:** terms have 55 bits, and a profile keeps them all. The values themselves are not kept: they would double the text on disk.
- **Test:** `EntitySearchTest.noEntityPassesForAValueThatItLacks`.
- **Cost:** Four more bytes for each distinct value of an entity, and two in each message.
