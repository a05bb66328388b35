# Another administrator's removal ended the pause of grants

- **Found by:** an independent test of the users.
- **Showed:** While a second administrator removed and added a user over and over, up to 4 of 4 `coref user remove` failed with a 409.
- **Cause:** Any successful removal ended the pause, so the next grant outdated the operator's next ticket.
- **Fix:** Each account has its own pause, and its removal ends only that one.
- **Test:** The case.
- **Cost:** One entry for each account with an unfinished removal, until the user's next grant. Two tokens in one name share a pause.
