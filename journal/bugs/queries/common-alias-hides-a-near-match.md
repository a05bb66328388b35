# A common alias hid a near match of the row's own name

**Found by** an independent test of the queries, as a lead.

**How it showed.** A row for Hugo Brantner, alias John Smith, listed five John Smiths with a confidence of 0. It left out Hugo Brandtner, who had another birth date.

**Cause.** Screening cut its ranking at five, and equal confidences rank by `name_score`.

**Fix.** `Screener.select` keeps the first match and all with a confidence of 0.1. Then it takes the best near match for each of the row's names, and then the others.

**Test.** The case `common-alias-hides-a-near-match`.

**Cost.** A candidate below 0.1 can give way to one that is less likely still.
