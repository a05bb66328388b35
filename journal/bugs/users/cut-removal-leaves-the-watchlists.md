# A removal that was cut short left the watchlists to the next user

**Found by** the testers' report on the fixes of rights and erasure.

**How it showed.** `serve` was killed between a user's removal and the deletion of her lists. A later user of that name had her list of 300 entities, at the first try.

**Cause.** Left-over lists were deleted only for a name that was not in the table of users, but a removed name stays there.

**Fix.** A name is also vacant if it was removed and has been granted nothing since. The first grant, of rights or of a token, deletes its lists. Judging by empty rights alone lost: a user who is without rights for a while would lose her lists. **Cost:** one more read of the table for each new token.

**Not covered.** A restore resets the tickets that tell this. So a backup from between such a kill and the next grant can keep the lists. That was read from the code, and not run.

**Test.** `cut-removal-leaves-the-watchlists`.
