# More spellings of values missed their holder or found a stranger

**Found by** an independent test of the clients, and leads of an earlier one.

**How it showed.** Missed: "U. S. Highway" for "U.S. Highway", `011 45 ...` for `+45 ...`, "Ann Lee (a@x.org)", a column "Telephone Number" beside "Fax Number", and `20180924` by its month under a key such as `start`. Confused: `101-23 Mill Rd` with `10-123 Mill Rd`, `1-800-555-CARS` with `-BOAT`, and two addresses that end in 2000 under `registered_at`.

**Cause.** Each was a gap in one reader. The initials, the short numbers and `registered_at` were caused by [the new readers](../../one-reader-for-each-value.md).

**Fix.** Two initials are read letter by letter, however they are spaced. Numbers before a street stay apart. `Phonewords` dials letters. A key that only ends as dates' keys do makes no text with words a date. A value that may be a date or a reference has terms of its own, which only a plain date seeks: reading it as a date outright would have let the sort code 20-18-09 find 24-09-18.

**Test.** `AttributeTermsTest`, and the cases `initials-hide-an-address`, `short-number-from-america-is-missed`, `labelled-email-is-missed`, `second-phone-column-is-no-phone` and `place-is-read-as-a-year`.

**Cost.** An upgrade fits the model again and rebuilds the index. `+2125550199` stays a number of country 212, since ten digits after a plus are a whole Danish number too.

## What that fix broke

A test of it found three regressions, each now a case. Joining spaced initials swallowed the direction in "N. U.S. Hwy" (`dotted-initials-hide-an-address`), so that is gone. Under `created_at`, a weekday or a zone made a date a text (`date-with-words-is-missed`); now only other words do. The label in "01451 844123 work" was dialled (`label-is-dialled-as-a-phoneword`); a phoneword now has to begin with the text's first digits.
