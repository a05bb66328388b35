# A quoted word in a header hid the header

**Found by** an independent test of files.

**How it showed.** A CSV with the header `id,name,"known" as` was refused for lacking a name and an id, and the message listed its first row as its columns.

**Cause.** The search for the header had a parser of its own, without [the rule for quoted words](quoted-words-and-rows-of-formulas.md). It took a line that it could not parse for a title.

**Fix.** The search uses the table's parser. A line with broken quotes is split without regard to them, so such a header is found, and then refused as broken CSV.

**Test.** `OrdinaryFilesTest.aColumnMayBeginWithAQuotedWord` and `aHeaderWithBrokenQuotesIsRefusedForThem`.

**Cost.** None known.
