# Aliases under numbered keys, or between bars, were not searched

**Found by** an independent test of the queries.

**How it showed.** Search and screening missed a name under `alias_1`. In `A|B` they took both for one name.

**Cause.** `DeclaredNames` knew thirteen exact keys, and only the semicolon.

**Fix.** For search and screening, a key may have a number and the word "name", and there are more usual keys. Bars, line breaks and the quotes of a list such as `['A', 'B']` separate names too. What they divide is also kept whole, since a name may have a bar or be wrapped. Commas and slashes separate nothing, since names have them.

At first `former_company_name` counted for people too, and a second test found them under their employers' names. Keys with "company" now count only for companies.

**Test.** The cases `numbered-alias-is-missed` and `former-employer-becomes-an-alias`, and `SearchableNamesTest`.

**Cost.** The index is built again at the upgrade. The model reads other names as before, so that no entity changes. Such an alias therefore gives a `name_score` of 100, but adds to `confidence` only as any attribute does.
