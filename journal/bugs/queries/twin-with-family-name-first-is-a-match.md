# A twin was a match if the family name came first

**Found by** an independent test of the queries.

**How it showed.** Seven of eight twins were automatic matches, such as Tanaka Haruna for Tanaka Haruka.

**Cause.** `IdentifyingValues.shareGivenName` took an equal first word for an equal given name.

**Fix.** A last word may differ only if the first is a listed given name or nickname, and the last is none.

**Test.** The case `twin-with-family-name-first-is-a-match`.

**Cost.** A row with another family name, or a typo in it, now needs an identifier to be a match if its given name is not listed, or if its family name is.

A family name that is a given name too [took another fix](twin-named-thomas-is-a-match.md).
