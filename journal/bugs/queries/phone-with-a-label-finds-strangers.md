# A search by phone found strangers, and missed the holder

**Found by** an independent test of the answers.

**How it showed.** 60 searches for numbers with "(daytime)" or "ext. 101" found over 450 strangers. A number also found those of other areas, and the first of two numbers in a cell found nobody.

**Cause.** The term was the last seven letters or digits of the whole value.

**Fix.** `PhoneNumber` reads the numbers for the model and the index. The last seven digits lead to the candidates, and a filter requires that one whole number ends the other.

**Test.** The case `phone-with-a-label-finds-strangers`, `AttributeTermsTest`, `SearchByValueTest` and `FeaturesTest`.

**Cost.** A number of twelve digits has eight terms of 7 bytes in a profile, for one before. The total of a search by phone is exact only up to 300.
