# "Q2 2019" was read as February

**Found by** an independent test, as a lead.

**How it showed.** The filing date became 2019-02.

**Cause.** `DateParser` took any number beside a year for its month.

**Fix.** It drops the number of a quarter, a half or a week.

**Test.** `BestRecordTest` and `AttributeTermsTest`.
