# A filter's open period or operator was dropped

**Found by** the testers' report on wrong answers from the query side.

**How it showed.** `attr.birth_date=1970-` and `from 1970` gave those born in 1970, and `attr.city=!Leeds` those in Leeds.

**Cause.** They were refused only if the search found nobody.

**Fix.** Under a date's key, any word or sign that is no part of a date is refused before the search. Elsewhere an operator is refused unless a value that was found has one too.

**Test.** The case `open-period-is-sought-as-one-year`, and `UnsupportedFiltersTest`.
