# One import made the audit trail unreadable for good

**How it showed.** `audit-import-blocks-trail`: `coref audit` and `coref export` failed from then on.

**Cause.** An import took entries that could not be written inside a page, or parsed once stored. One such line failed its page.

**Fix.** An import is read as UTF-8, is at most 16 deep, and is parsed again as it will be stored. A stored line that cannot be shown is listed as an `unreadable` entry. A page ends after 2 MiB.

**Test.** `UsersTest.noImportMakesTheTrailUnreadable`.

**Cost.** None.
