# A row's eight addresses hid the holder of its phone number

**Found by** an independent test of the answers.

**How it showed.** Screening and reconciliation missed 19 of 20 holders.

**Cause.** Only the first eight values were looked up, in the order of their keys.

**Fix.** The keys take turns, for up to 64 values.

**Test.** The case `many-addresses-hide-a-holder`, and `SearchPagesTest`.

**Cost.** Such a row makes up to eight times as many searches.
