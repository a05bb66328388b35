# `DATE` was an attribute, and not the filing's date

**Found by** an independent test of the clients and queries.

**How it showed.** 257 of 400 timelines were out of order.

**Cause.** Three readers looked only for `date`.

**Fix.** `Mention.dateJson` takes any case. Stored bodies stay as they were sent.

**Test.** `capital-date-is-evidence`.
