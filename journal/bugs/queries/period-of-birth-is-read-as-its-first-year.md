# A period of birth was read as its first year

**Found by** the testers' report on outside formats.

**How it showed.** Against "1959 to 1965", a customer born in 1963 had a confidence of 0.17, and against no date 0.84.

**Cause.** The parser of dates keeps a period's beginning.

**Fix.** `DatePeriod` recognizes one. It is no evidence for the model, and the index has each of its years.

**Test.** The case `period-of-birth-is-read-as-its-first-year`, and `DatePeriodTest`.
