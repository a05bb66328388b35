# A gateway whose clock was ahead could delete valid tokens

- **Found by:** a reading of every use of the wall clock.
- **Showed:** not seen. It takes over 1,000 tokens with an expiry, and a new token at that gateway.
- **Cause:** ended tokens beyond 1,000 are forgotten, and the gateway's own clock said which had ended.
- **Fix:** a token must also have expired by the newest snapshot's time, which is the voters' median. While no epoch is published, those that expired first go once there are more than the 10,000 that can be valid.
- **Test:** `UserTableTest`.
- **Cost:** an idle service may keep 10,000 more ended tokens.
