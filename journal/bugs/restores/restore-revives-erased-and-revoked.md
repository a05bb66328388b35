# A restore brought back a removed user's token without a word

- **Found by:** a review of the admitted limits.
- **Showed:** The target was out of reach during an erasure and a removal. After the restore the mention answered 200, and the token worked.
- **Cause:** No request waits for a target, and the restore took its last file for complete.
- **Fix:** Every restore says up to what time it has mentions, and erasures and revocations. Personal tokens are suspended until `coref token confirm`.
- **Test:** The case, `BackupRestoreTest` and `BackupReplayTest`.
- **Cost:** One more step after a restore.

## Why the erasure is still undone

Take two services whose target is out of reach from one moment on. One erases a mention, the other does not, and both are lost. The target has the same bytes in both cases, so a restore serves the mention in both or in neither.
Any mention could be the one, so "in neither" means restoring nothing. Tokens differ: all can be suspended at little cost, and they are.

That leaves refusing an erasure until every target has it. The mention would then be served for certain during each outage of a target, or while its disk is off site, to guard against losing the whole service in just that time.
The contract makes an erasure as durable as a mention, and a restore lacks the mentions of that time too.
