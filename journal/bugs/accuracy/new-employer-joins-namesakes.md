# An employer that the fit has not seen joins namesakes (open)

**Found by** the testers' report on the fixes for screening and merges.

**How it shows.** A staff list arrives after the fit, and over 200 of its 300 people with one name become one entity. Loaded with the base, at most 2 do.

**Cause.** Between fits, only names, identifiers and contacts are counted by their bearers. Any other new value stays rare, however many give it.

**No fix yet.** Counting `org` as `CommonContacts` counts addresses adds rows to the table of holders for most mentions of people. We have not measured what that costs, or what it does to the labelled sets.

**Test.** `namesakes-at-a-new-employer-merge`, which is expected to fail.
