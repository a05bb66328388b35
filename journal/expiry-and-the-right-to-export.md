# Tokens that expire, and the right to export

**The problem.** Every analyst's token could download the whole corpus, and worked until somebody remembered to revoke it.

## The right

| option | |
| --- | --- |
| a lesser right `search`, with `read` unchanged | It converts nothing and breaks no script. But one right would include another, and the usual grant would stay the wide one |
| **a right `export`, needed beside `read`** | Stored users have to be given it, and scripts that add exporting users need one more word |

The stored table of users has the field `exportIsARight`. Where that is missing, each reader gets `export` as the table is read, so one rule covers upgrades and old backups.
A restore adds a backup's rows to the new service's table. At first it lost that field, and so gave `export` to every reader, which the test of restores caught. It now converts both tables first.
A restore to a time takes back what later entries of the audit trail granted. An entry from before the upgrade lists only `read`, and would have cost its user `export`. So a new entry whose user could read but not export says `could_export: false`.

Read-only tokens, those of a source, and the shared ones could export, and still can: the first two only if their user may. Backups and replaced revisions need `admin` and `read` as before, since an administrator can grant any right.

## Expiry

The request gives a lifetime, and the service stores the instant, so a client's clock does not matter and a restore extends nothing. Each node compares it with its own clock. An expiry that the voters agree on would hold despite a wrong clock, but would end no token while nobody can write. Use a revocation where the moment matters.
Expired tokens count towards no limit, and the oldest are dropped as revoked ones are. The check is one comparison for each request, and was not timed.
