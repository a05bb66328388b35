# A filter that cannot work answers an exact 0

**How it showed.** `attr._status=sanctioned`, `attr.date=2020-02-03` and `attr.birth_date=1970..1980` each found nobody, although a person fitted.
Since punctuation does not count, others were worse: `attr.city!=Leeds` meant Leeds, and `attr.birth_date=>1970` meant 1970.

**Options.** Indexing the filing's date and the kept-out keys would make two of them work, at the cost of a date's parse and more terms for every mention. Refusing `attr.date` outright would break whoever has a key `date` within `attrs`, where it is an attribute like any other.

**Fix.** `UnsupportedFilters` has two lists. What no stored value could answer rightly is refused before the search. What may be a literal value is searched, and refused only if nobody has it.
Reconciliation and screening make their own searches from a row's values, and are not checked.

**Left.** A key that no mention has gives a true 0, and the index cannot tell it from a note beside `attrs`.

**Tests.** `UnsupportedFiltersTest`, and the case of this name.
