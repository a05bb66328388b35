# A dismissed suggestion could still be merged

**Found by** an independent test of the answers.

**How it showed.** After a colleague's Different, Same on an open comparison or Merge in the queue was not refused.

**Cause.** The comparison did not ask again before it decided, and the queue sees only published decisions.

**Fix.** The first fix had the pages ask again before they decided, which missed an answer that still waited for its epoch. Those checks are gone.
The pages now name the suggestion in the decision, and the service judges that [in the order of all decisions](../../admitting-decisions.md).

**Test.** The case `answered-suggestion-is-merged`, `DecisionAdmissionTest`, and `test_merge_is_refused_while_the_answer_of_another_analyst_waits...` in a browser.
