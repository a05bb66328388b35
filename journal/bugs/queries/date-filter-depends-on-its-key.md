# A date was found under `filing_date`, and not under `filingDate` or `appointed_on`

**Found by** an independent test of the answers.

**How it showed.** `1971` did not find `19/04/1971` under `appointed_on`.

**Cause.** One rule looked at the key as it was typed, and another needed "date" in it.

**Fix.** `DateValue` decides by the key's identity, and takes a value that is a date and nothing else for one under any key that is neither well known nor an identifier's.

**Test.** The case `date-filter-depends-on-its-key`, `AttributeTermsTest` and `SearchByValueTest`.
