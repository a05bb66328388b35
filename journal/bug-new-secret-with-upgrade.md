# Personal tokens outlasted a secret that was changed with the upgrade

**How it showed.** `new-secret-with-upgrade`. The author of [the fix that binds tokens to the secret](bug-tokens-after-new-secret.md) listed it.

**Cause.** Version 0.1's tokens say nothing of their secret, so the upgrade bound them to the one that it found.

**Fix.** They end if the folder shows that the secret has changed. A node compares the key that version derived (`EarlierSecret`). `serve` compares its file `token` with `COREF_TOKEN`, and notes if it has to make a new one.

**Still open** where that version left no trace: with `node-tls=off` or an operator's certificates, with a `serve` that only ever had `COREF_TOKEN`, or if the file `token` is overwritten.
A folder of `serve` is then the same whether or not the token has changed, so the only way left is to end every personal token at every upgrade, and users must go on working.
A cluster's logs and Spark's znodes have 32 bits that follow from the secret, but may be gone or be of an earlier one. A new node that joins during the upgrade has no trace either, and may bind the tokens first.

**Test.** `UsersTest.aSecretThatChangedWithTheUpgradeEndsTheOlderVersionsTokensForGood`, `ServeCommandTest`, `NodeCertificatesTest`. The case shows what is open.

**Cost.** A small file in an upgraded folder. A stale file `token` beside another `COREF_TOKEN` ends the older tokens although nothing has changed; [the upgrade's page](../docs/upgrading.md) says so.
