# A range of changes that ended before it began replaced the page

**Found by** an independent test of the pages.

**How it showed.** All that was left was '"to" is 0; expected 19 or later'.

**Cause.** The form sent any two times.

**Fix.** It says what is wrong beside its fields.

**Test.** `test_a_range_of_changes_that_ends_before_it_begins_is_refused_beside_the_form`.
