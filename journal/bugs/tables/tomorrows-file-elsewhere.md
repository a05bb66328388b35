# An earlier file of the same name was overlooked while it waited at another node

- **Showed:** `tomorrows-file-elsewhere`, found by a tester of the clients. 1,000 of 2,000 numbered rows became conflicts.
- **Cause:** the check waited only for the backlog of the nodes that it was given.
- **Fix:** it waits for that of the whole log, `/v1/backlog?all=true`. Two commands that run at the same time can still miss each other; the losing rows are then kept, and listed, as conflicts.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** one more parameter, which asks every stream of the log.
