# A space beside a number hid a company

**Found by** an independent test of the queries.

**How it showed.** "3 M Company" did not find "3M Company", nor "7 Eleven Inc" "7Eleven Inc".

**Cause.** Names that differ by a space meet under the sound of the whole name, which leaves out words of one character.

**Fix.** A company's name is also read with a lone letter joined to the number beside it. A name with digits has a further sound, with its lone digits and with its words as they are written. Splitting every word between its letters and digits was rejected: the order of words does not count, so M3 would have been 3M.

**Test.** The case `letter-beside-a-number-is-missed`, and `SearchableNamesTest`.

**Cost.** One more entry for such names. The index is built again at the upgrade.
