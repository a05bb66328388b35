# A twin passed for an umlaut that is written out

**Found by** an independent test of the queries.

**How it showed.** Eight of eight twins were automatic matches, such as Kala for Kaela and Nomi for Noemi.

**Cause.** [The exception for umlauts](initial-beside-an-umlaut-is-no-match.md) dropped nearly any e after a, o or u. The model's words no longer show whether a name had an ä.

**Fix.** `TwinNames` drops it only from some 90 given names with umlauts, listed by a model, from a listed family name, and from the last word after a usual given name.

**Test.** The case `twin-passes-for-an-umlaut`.

**Cost.** A row that writes out the umlaut of a rare given name, or of a rare family name beside a rare given name, scores 97 at most unless it has an identifier.
