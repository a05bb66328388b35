# A salvage did not list the waiting decisions that it ended

- **Found by:** an independent test of the salvage.
- **Showed:** A confirmed merge answered 404, and the salvage reported no decision.
- **Cause:** The repair judged only stored decisions. Those in the log were read by the epoch afterwards, when the list had been written.
- **Fix:** `ListWaitingDecisionsStage` adds them to the list and the count after that epoch is built. One that binds nothing is revoked by `coref`, as a published one is. It used to be taken for one whose mentions were all erased, and was deleted.
- **Test:** The case.
- **Cost:** A waiting decision on entities is listed whenever any mention was lost.

## Why it cannot stand

The log has only the two entity ids. The ids of their mentions were in the lost files, and an entity's row has only their *handles*. A handle is a hash, or the next free number after a collision, so without the mention's row it proves no id.
And the id that is sent again may name somebody else, since the body that would show a stranger is gone. A merge that waited for those handles could thus bind people whom the analyst never saw. If a backup or the held log has the mentions, they are not lost.
