# Changing the secret did not end personal tokens

**How it showed.** `tokens-after-new-secret`: an intruder's token kept all its rights.

**Cause.** A token's row had nothing to do with the secret.

**Fix.** Each row names a fingerprint of the admin token, and is valid only under it. A gateway adds that to an older version's rows once the upgrade is published, so that the way back stays open until then.

**Test.** `UsersTest.aNewSecretEndsPersonalTokensAlsoThoseOfAnOlderVersion`.

**Cost.** A new field in the table of users, which an older version cannot read. `serve` with another `COREF_TOKEN` accepts no earlier personal token.
