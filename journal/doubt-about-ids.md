# Doubt about an id is a snapshot that nobody has half of

[The rule for ids](one-rule-for-ids.md) needs every snapshot that showed an id. A salvage loses some, and a restore to a time skips some. Both then judged by the rest, so an id that had answered 300 opened the smaller party.

## Options

The first two and the replay were weighed by reading alone.

| option | why not |
| --- | --- |
| Store an ambiguous redirect | The next move of any of its mentions computes the redirect again from the history |
| A flag in the history | A new format, and a condition in the rule, the recount and the export |
| Only keep the sizes of the surviving history | In the case that showed the bug, the history was lost with the same file |
| Replay the log epoch by epoch | Exact, but it takes as long as the epochs took |
| **Add mentions that count for nobody** | Chosen. Erased mentions are stored so already, so the rule, a later recount and an export need no change |

## What is done

- **Salvage.** A retired id that would open one entity gets an unknown snapshot if it was ambiguous, or if nothing names its successor and the salvage had to infer that a mention left it. A mention whose arrival or move is lost is dated to the damaged epoch, so an id that is still in use keeps the snapshot from before it came.
- **Restore to a time.** The newest backup names the ids that are ambiguous there, were retired by the time, and were shown for other mentions in a skipped snapshot. The restored epoch gives each an unknown snapshot, and renames its entity.

The first version broke `salvage-revokes-a-merge-and-leaves-it-merged`: the entity that an ended merge had held together was found through the successors of its ids, which now had only candidates. Those are searched too. It also doubted every id whose redirect was lost, even where all surviving mentions had the record of leaving it. `SalvageTest` showed that people whom a revoked merge had joined then lost their ids for no reason. Telling an inferred move by its date made that test fail now and then, whenever the true merge fell into the last epoch, so the repair now tells the id itself. Keeping the sizes of a surviving history was built too, and taken out on the wrong guess that it caused those failures. It has not been tried since.

## Costs, and what is left

- After a salvage, an id that was merged in the lost epochs answers 300 with one candidate, for good.
- A restore to a time that skips a snapshot also downloads the record files of the newest backup that its base lacks. If those are damaged, it logs that and goes on as before.
- An id that is still live after a salvage or such a restore knows its mentions before and after the missing epochs, but not those that came and left in between. Nor does one whose parts rejoined before the newest backup.
- An id whose redirect names a successor is still counted from the surviving mentions alone. If most of them are lost altogether, a minority decides where it goes.
