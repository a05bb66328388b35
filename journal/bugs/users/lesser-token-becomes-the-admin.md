# `serve` made a reader's token the admin's

**Found by** the testers' report on the manual's promises.

**How it showed.** Restarted from a shell whose `COREF_TOKEN` was read-only, `serve` let that token erase, and ended all personal tokens. And a start without the variable revived an admin token that the variable had replaced.

**Cause.** Clients and the server read one variable, and the server took any value.

**Fix.** A token of a lesser form is refused. Another admin token renames the folder's file, and later starts without the variable are refused. Refusing every token that differs from the file lost, since that is the documented way to change it. Deleting the file lost too: a mistyped start would end all personal tokens.

**Test.** `serve-makes-a-readers-token-the-admin`, `AdminTokenTest`.
