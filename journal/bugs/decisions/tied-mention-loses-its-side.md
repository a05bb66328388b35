# Mentions that a `same` takes along lose their side (open)

**Found by** an independent test of the promises, after the last fix.

**How it showed.** A `different` removed one of A's filings, and a `same` took a second along. Both returned, A's other filings were erased, and the merge with J was revoked. A's id opened J, in 5 of 5. So it does at `14073e33`.

**Cause.** The second filing is under no `different`, so it counts as a stray. An id's home knows its absent mentions only by entity, and ends the notes of both.

**What failed.** [Three rules for absent mentions](returned-mention-loses-its-side.md). Keeping all their notes gave strays the id. Keeping only some leaves this form of the first bug.

**Test.** `tied-mention-loses-its-side`, which is expected to fail.
