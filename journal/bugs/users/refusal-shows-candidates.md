# A refused decision showed people to a user without `read`

**Found by** the testers' report on rights.

**How it showed.** The 409 for an ambiguous id had each candidate's name and attributes, and was not logged.

**Cause.** It used the readers' form of the candidates.

**Fix.** It has only their ids.

**Test.** `decision-shows-people-without-read`.
