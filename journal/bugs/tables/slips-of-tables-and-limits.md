# Line numbers that drifted, and other slips of tables and limits

Testers of the clients and of the core found these, some by reading the code.

| how it showed | cause and fix | test |
| --- | --- | --- |
| `resolve` and `ingest --no-check` gave some rows of a CSV other numbered ids than a plain `ingest` did | The parser counts a quoted CR LF twice when it straddles a buffer, and the first pass had enlarged that. We count lines ourselves | `test_a_row_has_its_true_line_after_long_values_that_span_lines` |
| With a `revision` column, tomorrow's file of the same name replaced other people's rows | The check of numbered rows passed any other revision. Now the name has to be the same | `test_a_revision_does_not_let_another_row_take_a_number` |
| The commands read 2e23 as 199999999999999980000000; Python gave `1E-10`, and made two attributes of a map's repeated key | Both give the fewest digits, no exponent, and a list | `test_rare_values_are_the_same_text_as_from_a_frame` |
| Where summer time skips midnight, the commands read that day's start as a date, and Python as a time | Python looked for 00:00 alone | `test_a_day_without_a_midnight_is_the_same_from_a_frame` |
| Removed users filled the table of 10,000 for good | A full table forgets the one that was removed longest ago | `UsersTest.aRemovedUserMakesRoomForAnother` |
| Narrowing by a value of over 500 characters minded case and punctuation | Only transliteration is left out | `EntitySearchTest.caseAccentsAndPunctuationDoNotCountInALongValueEither` |

**Cost.** The ids of a plain `ingest` stay as they were. A file that version 0.1 has stored under drifted ids keeps them, and [is refused](../../../docs/upgrading.md#tables-that-were-sent-before) if it is sent again.
`--no-check` stops at a row where the two counts part, since it cannot know which the service has. A numbered table that revises a name needs `--shared-ids`. The query index's terms of long values have changed.
