# A restore brought back a removed user's token without a word

- **Found by:** a review of the admitted limits.
- **Showed:** The target was out of reach during an erasure and a removal. After the restore the mention answered 200, and the token worked.
- **Cause:** No request waits for a target, and the restore took its last file for complete.
- **Fix:** Every restore says up to what time it has mentions, and erasures and revocations. Personal tokens are suspended until `coref token confirm`.
- **Test:** The case, `BackupRestoreTest` and `BackupReplayTest`.
- **Cost:** One more step after a restore. An erasure that never reached the target is still undone, since nothing that is left knows of it. Making erasures wait for the target would let its outage stop them.
