# "SMITH, J. R." was not "J. R. Smith"

- **Showed:** each search left the other out.
- **Cause:** trailing initials that spelt a title or a legal form were joined, for persons too.
- **Fix:** only a company's initials are joined, only to a legal form, and wherever they stand.
- **Test:** `EntitySearchTest.findsANameHoweverItIsWritten`.
- **Cost:** Such a search without a type asks for similar names twice.
