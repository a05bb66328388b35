# "X Limited" did not find "X Ltd"

**Found by** an independent test of the answers.

**How it showed.** It scored 96, and was missed if anybody had the very name.

**Cause.** Only legal forms of several words were abbreviated in a name's key.

**Fix.** `NameWords` abbreviates those of one word too, and reads "Pty Ltd" as it reads "Proprietary Limited".

**Test.** The case `limited-does-not-find-ltd`, and `SearchPagesTest`.
