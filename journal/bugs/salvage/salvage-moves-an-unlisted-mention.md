# A salvage moves mentions that it does not list

- **Found by:** an independent test of repeated salvages.
- **Showed:** In about one of three salvages that had lost random files of the last epochs, one or two mentions had another entity id and no line. Each had joined or left the entity of a listed mention.
- **Likely cause,** not traced: [entities in doubt are searched again](salvage-moves-survivors.md), after the list is made. That search may move any of their mentions, and their neighbours'.
- **Open:** No fix has been tried yet. The salvage could list the moves of its own epoch afterwards, as it does with waiting decisions. Search that is carried over to later epochs would need more.
- **Test:** The case, which does not fail with every seed.
