# A "Jr" at another address replaced his namesake, and respelled values held companies back

**Found by** an independent test of tables, as a lead.

**How it showed.** 3 of 3 men were replaced by "Jr" at another address. 0 of 3 renamed companies were taken, since a VAT number had lost its "GB", or a date of founding had its month first or no day.

**Cause.** A generation that only one name has counted as a spelling does. VAT numbers and dates of founding had to be equal in one reading.

**Fix.** Such a generation counts as a new surname does, unless a name is one word: the first form of the fix held back "Patel SR" for "S R Patel". VAT numbers are compared by the model's rule for labels, and dates of founding as a search compares them. Other numbers keep their prefixes: 451287 and SC451287 are two companies.

**Test.** `junior-replaces-his-namesake`, and `PartyComparisonTest`.

**Cost.** A man who gains a "Jr" and moves at once needs his date of birth or an identifier. [The measured cost](../../strangers-under-one-id.md#a-generation-and-respelled-values) is 0.10 points on one set.
