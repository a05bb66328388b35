# A second search by phone ran as one by name

**Found by** an independent test of the pages.

**How it showed.** It answered "Nobody of that name".

**Cause.** The search box was built from the name alone.

**Fix.** It shows the kind and the value of the present search.

**Test.** `test_a_second_search_is_by_the_same_kind_of_value`.
