# Python could not name the suggestion that it answered

- **Showed:** a lead of a review of the decisions. A script could overrule an analyst who had answered first.
- **Cause:** the client dropped the suggestion's id, and its decisions had no place for it.
- **Fix:** `Suggestion.id`, and `suggestion` in `decide`, `merge` and `set_apart`.
- **Test:** `test_a_program_cannot_answer_a_suggestion_that_is_answered`.
- **Cost:** none.
