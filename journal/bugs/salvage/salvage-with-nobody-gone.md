# A salvage gave up nodes that went down after its consent

- **Showed:** `salvage-with-nobody-gone`, found by a tester of the clients. With `--nodes-are-gone` and no node listed as down, three that lost power meanwhile were given up, with 1,502 mentions.
- **Cause:** an empty parameter counted as a missing one, and a missing `gone` means every node that is down.
- **Fix:** an empty `gone` names nobody. The command then does not say `nodes_are_gone` either, which protects an older service too.
- **Test:** `SalvageTest.anEmptyListOfNodesThatAreGoneGivesUpNone`.
- **Cost:** none.
