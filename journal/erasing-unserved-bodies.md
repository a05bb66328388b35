# Erasing bodies that are not served

## The problem

A person may be in a conflict or a superseded revision under a stranger's id. Erasing that id ends the stranger's mention for good, and no search found such a body (`erased-person-stays-under-other-ids`).

## Options

All but the last lost on paper.

| | |
| --- | --- |
| An erasure also removes bodies that look like the erased one | It destroys data on a guess, and has to read every shard |
| A new kind of order, with the body's fingerprint | The order is kept for good, and so would be a hash of what it erased. Logs, backups, salvage and exports would each have to learn it |
| An index of unserved bodies | Every correction would pay for a search that is rare |
| **A scan on request, and the erasure of a derived id** | Chosen |

`ID#EPOCH#unserved-bodies` is erased as any id is. Its key lies in the bucket of `ID`, and the stage that deletes an erased id's other bodies deletes those of `ID`. So the trail, the orders, the count for a purge, exports and backups need no change. The epoch makes each request a new erasure, and a repeat of an old one does nothing.

## What it costs

It takes all of the id's conflicts and superseded bodies, also the stranger's own, since naming one would take a hash. It takes those that arrive in its own epoch too. A restore of a backup or a salvage that replays it beside later epochs can take later ones. A served mention is never touched.

The scan reads every unserved body, on the shards, in slices of 256 KiB. It was not timed on a large corpus.
