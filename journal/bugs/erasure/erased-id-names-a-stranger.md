# An erased entity's id could be given to a stranger

- **Showed:** `erased-id-names-a-stranger`, found by a tester of the core. In an epoch that erased 1,500 namesakes and parted 1,200 others, 6 of the erased ids went to new entities.
- **Cause:** an id with no successor was barred only at the epoch's end. Until then a later round or pass could draw it.
- **Fix:** the round that retires a published id always leaves a redirect, if need be to the id itself.
- **Test:** `DecisionsTest.anErasedEntitysIdIsBarredByTheRoundThatRetiresIt`.
- **Cost:** none. An id that has been given away so stays with its new entity.
