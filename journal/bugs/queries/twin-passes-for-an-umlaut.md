# A twin passed for an umlaut that is written out

**Found by** an independent test of the queries.

**How it showed.** Eight of eight twins were automatic matches, such as Kala for Kaela and Nomi for Noemi.

**Cause.** [The exception for umlauts](initial-beside-an-umlaut-is-no-match.md) dropped nearly any e after a, o or u. The model's words no longer show whether a name had an ä.

**Fix.** `TwinNames` drops it only from some 90 given names with umlauts, listed by a model, from a listed family name, and from a word that has the umlaut itself in the row or in the entity's usual name. `MentionScorer` passes those two spellings on.

**What failed.** The first attempt did not look at the spellings, and trusted the last word after a usual given name. A second test showed both of its faults: Dieter Jaeger was no match for Dieter Jäger, and Thomas Kala was one for Thomas Kaela.

**Test.** The cases `twin-passes-for-an-umlaut`, `dieter-jaeger-is-no-match` and `family-first-twin-passes-for-an-umlaut`.

**Cost.** Where neither side has the umlaut itself, as in Jager and Jaeger, a row with an unlisted name can score 97 at most unless it has an identifier.
