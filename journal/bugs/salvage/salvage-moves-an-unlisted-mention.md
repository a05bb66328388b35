# A salvage moves mentions that it does not list

- **Found by:** an independent test of repeated salvages.
- **Showed:** In about one of three salvages that had lost random files of the last epochs, one or two mentions had another entity id and no line.
- **Cause:** [Entities in doubt are searched again](salvage-moves-survivors.md) in the salvage's epoch, after the list was made. Seeds 1 to 3 had 11 such mentions: 7 had joined an entity in doubt, and 4 had left one. The log of changed mentions had all 11 in that epoch.
- **Fix:** Once the epoch is built, `ListMovesStage` reads that log and adds a line `moved` for each. It is a new kind of line, since these moves are certain, and no id was lost.
- **Test:** The case, which takes a `moved` line only with the right id. `SalvageTest` requires exactly the mentions that a lost decision has freed.
- **Cost:** One more stage in a salvage. The list also names mentions that waiting input moves in that epoch.
- **Not covered:** Search that is carried over to later epochs, which the case did not meet. As after any epoch, only the feed of changes tells of those moves.
