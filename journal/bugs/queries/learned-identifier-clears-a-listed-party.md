# An identifier under a learned or a numbered key cleared its holder

**Found by** the testers' report on the fixes to screening and to crowds.

**How it showed.** A list had its numbers under `cedula`, which the fit took for the identifier. Of 100 rows with such a number and another name and birth date, 67 were cleared, and none was `incomplete`. The same happened under `passport_2`.

**Cause.** A screening sought only the values that the query index lists, and that knows identifiers by a fixed list of keys. The blocking index did find the holder, but he was dropped unless the row would join him.

**Fix.** `LearnedIdentifiers` reads the blocking key of each of a row's identifiers, for each learned kind, and checks the block's members against their summaries. They are holders like any other, and a block that lists only some makes the answer `incomplete`. A usual key with one or two digits after it is a usual key to the index, whose format 18 was not yet released.

Two other ways were weighed on paper. Indexing the learned keys would tie the query index to the model, so that each refit would have to rebuild it. Keeping a scored neighbour whose `identifier` term is positive would take a typo for an equal number, and miss a number that the row has under another key.

**Cost.** Nothing for a model without learned keys. Otherwise two reads of a block for each identifier of a row and each learned kind, which was not timed. A value under a numbered key gets the postings of any identifier.

**Still open.** Under a learned key, a label is part of the number, and a reconciliation query needs a name beside it. A key that is neither usual nor learned, such as `iban` in a list that repeats nobody, is no identifier.

**Test.** The case `learned-identifier-clears-a-listed-party`, and `RowValuesTest`.
