# A birth date in parts was no birth date

**Found by** an independent test with ordinary files.

**How it showed.** 30 of 30 fathers were merged with their sons.

**Cause.** An object is spread into keys such as `birth_date_year`, which were only other evidence.

**Fix.** `AttributeParts` puts well-known attributes together when a mention is read. Doing so in the readers of tables would have needed a twin in Python, changed the stored bodies, and left those already stored unmended. The model's format is raised.

**Test.** `birth-date-as-a-struct-is-ignored`, and `AttributePartsTest`.
