# After a salvage, a retired id no longer followed its mentions

- **Found by:** an independent test of the backups and the salvage.
- **Showed:** 2 and 4 of 40 ids stayed with a stranger once a wrong correction was undone.
- **Cause:** The mentions' former ids were lost, and the redirect survived, so nothing moved it again.
- **Fix:** [Such an id leads nowhere](salvage-leads-an-erased-id-to-a-stranger.md), if its shares survive.
- **Open:** If its shares are lost too, and the redirect survives or is made again from the feed, the id keeps its successor. The salvage takes it for one that an earlier release has retired.
- **Test:** The case.
