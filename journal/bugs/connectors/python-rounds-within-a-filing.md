# Python sent a rounded identifier within a filing

**Found by** an independent test of the clients, as a lead.

**How it showed.** A float of 18 digits in one of a filing's `mentions` was sent. In a plain mention it raises `ValueError`.

**Cause.** Only the line's own fields were checked.

**Fix.** The check goes through the filing's mentions. They are sent as before, so a repeat stays a repeat.

**Test.** `test_a_rounded_identifier_is_refused_within_a_filing`.

**Cost.** One more pass over the fields of a dict; not timed.
