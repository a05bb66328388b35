# A restored export forgot who had revoked each decision

- **Found by:** an independent test of the restores.
- **Showed:** `revoked.author` was null in 10 of 10 decisions, after an administrator's export.
- **Cause:** The export's orders repeat each revocation, with its ticket and without its author. Its decisions have the author, and no ticket. So the repeat passed for a newer revocation.
- **Fix:** A restore leaves out the orders on decisions that the export has as revoked. Exporting the ticket would not have helped the exports that exist.
- **Test:** The case.
- **Cost:** One more scan of the decisions in a restore.
