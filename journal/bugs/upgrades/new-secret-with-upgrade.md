# Personal tokens outlasted a secret that was changed with the upgrade

*Overtaken. The guessing is deleted, and tokens that name no secret are suspended until `coref token confirm`. The objection below, that every upgrade would lock out all users, has lapsed:
format 5 has bound its tokens, so only an upgrade from an older format meets this, and the command works while the conversion runs.*

**How it showed.** `new-secret-with-upgrade`. The author of [the fix that binds tokens to the secret](../users/tokens-after-new-secret.md) listed it.

**Cause.** Version 0.1's tokens say nothing of their secret, so the upgrade bound them to the one that it found.

**Fix.** They end if the folder shows that the secret has changed. A node compares the key that version derived (`EarlierSecret`). With `node-tls=off` or an operator's certificates, it compares the name of the last Spark application
in its worker's log, which has 32 bits that follow from the secret. A node that joins during the upgrade has no trace, so it leaves the tokens to the others. `serve` compares its file `token` with `COREF_TOKEN`, and notes if it has to make a new one.

**Test.** `UsersTest.aSecretThatChangedWithTheUpgradeEndsTheOlderVersionsTokensForGood` and `aNewNodeLeavesTheOlderVersionsTokensToTheOthers`, `ServeCommandTest`, `NodeCertificatesTest`. The case shows what is open.

**Cost.** A small file in an upgraded folder. A node that joins during the upgrade answers 503 to personal tokens until its end. A stale file `token` beside another `COREF_TOKEN` ends the older tokens although nothing has changed; [the upgrade's page](../../../docs/upgrading.md) says so.
So may a node that has been down since before an earlier change of the secret, if it is started before the upgrade ends. The tokens from before that change should have ended then, and nothing tells them from the others. Once the tokens are bound, no node changes that.

## Given up

Version 0.1's `serve` derives nothing from its admin token that it stores. Take two copies of one folder, which ran under the tokens A and B, and start the new version on both with B. The disks and the commands are the same.
P145 needs the personal tokens to end at the first, and P75 and "start it with the same command" need them to work at the second. The same holds if the file `token` is overwritten, and for a node with neither trace.

That was run with version 0.1 itself. Two copies of a folder with a personal token were served, one under A and one under B, and the token worked in both. Afterwards all their 24 files were the same, byte for byte.
Nor can another history differ: `LocalService` hands the admin token to the gateway's `Authenticator` alone, which compares it. So no rule can tell the two apart.

Two rules were built even so, and tried on that version's folders. This is what the personal token got:

| rule | the admin token has changed | it has not |
| --- | --- | --- |
| end the tokens if `COREF_TOKEN` is given and there is no file `token` | 401 | **401**, in every such upgrade |
| end them if the file `token` is younger than the table of users | 401 if it was overwritten; **200** if an older file was moved there | 200; but **401** after `cp -r` of the folder, or if the same token was written again, as tools that deploy secrets do |

Each ends tokens for good in a plain upgrade, so neither was kept.

Failing safe, by suspending the tokens until an operator says that nothing has changed, cannot be kept to the rare case: every folder of `serve` might have had its file overwritten. Every upgrade would lock out all analysts and feeds,
whose ingest has to go on meanwhile. Nor do requests tell: an old shared token cannot be told from a stranger's guess. So the upgrade's page says to change the token afterwards, which ends every personal one.
