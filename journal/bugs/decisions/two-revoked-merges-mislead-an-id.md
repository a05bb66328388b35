# After two overlapping merges were revoked, ids led to other people

**Found by** an independent test of the decisions.

**How it showed.** If the older merge was revoked first, 28 of 60 ids opened somebody else.

**Cause.** An id was redirected once, while the newer merge still held its mentions.

**Fix.** The mentions stay noted while a `same` holds them, and each revocation of a `same` redirects the id again. Of equal parts, the one with most noted mentions inherits a live id.

**Test.** `two-revoked-merges-mislead-an-id`.

**Cost.** Up to four short stages in an epoch that revokes a `same`. A restore or a rebuild between the two revocations forgets the notes. [One rule](../../retired-ids.md) has since replaced this fix.
