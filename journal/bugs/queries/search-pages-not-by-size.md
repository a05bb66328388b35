# The largest holder of an address came on the second page

**Found by** an independent test of the answers.

**How it showed.** Page 1 had ten entities of 2 mentions, and page 2 began with one of 30.

**Cause.** Pages were cut by the number of matching mentions, and then each was sorted by size.

**Fix.** `ResultOrder` sorts all the results of one score, and the cursor holds a position among them. **Still open:** more than 5,000 results of one score keep the order of the posting lists. See [the options](../../one-reader-for-each-value.md#the-order-of-pages).

**Test.** The case `search-pages-not-by-size`, and `SearchPagesTest`. The bound was 300 at first, which `many-results-not-by-size` showed. `thousands-of-results-not-by-size` shows what is open.

**Cost.** A page reads up to 5,000 more profiles than it shows. The time was not measured.
