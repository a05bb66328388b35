# Ten thousand corrections of one filing held all epochs

- **Found by:** the testers' report on extreme use.
- **Showed:** No snapshot came within two minutes. On three nodes, 15,000 corrections took 596 s.
- **Cause:** Each line hashed all former parties six times, and withdrew each of them again.
- **Fix:** `PartySlots` keeps its indexes from line to line. A party is withdrawn once, and the filing's revision is noted under `DOC##`. The case now takes 21 s on a busy machine.
- **Test:** `PartyNumberingTest`, `corrections-of-one-filing-stall-the-epochs`.
- **Cost:** One more row for a filing that has lost a party. A pass still reads all of a filing's numbers once.
