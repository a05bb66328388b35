# A restore stored entries of the trail twice

- **Showed:** `restore-repeats-the-trail`, found by a tester of the clients. One lost answer was enough.
- **Cause:** the client tried again, and the import appended again.
- **Fix:** each try says where the trail ended before the first. A reader looks from there, and leaves out what an earlier try has stored. The writer could not tell, since tries can overlap at two gateways.
  A restore has since [stopped using that request](abort-keeps-the-trail.md).
- **Test:** `UsersTest.anImportThatIsTriedAgainIsShownOnce`.
- **Cost:** a new parameter `end`, one more request for each 32 KiB that is imported, and one more read for a page with imported entries.
