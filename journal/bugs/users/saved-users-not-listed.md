# The users could not be listed with a voter down, though their table was on three disks

- **Showed:** `saved-users-not-listed`, found by a tester of the fixes of the trail. A revocation had got a 503 earlier, while another voter was away.
- **Cause:** the listing that brought the table to three disks did not record that.
- **Fix:** it raises the durable mark.
- **Test:** `StorageFaultsTest`, the story of three nodes.
- **Cost:** none.
