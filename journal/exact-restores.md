# A restore gives what was there, or refuses

A restore copies a snapshot and replays a log on it. Tests found that the replay dropped decisions and tunings, and moved mentions, each time with exit 0. Three things were missing from the log or wrong in it.

## Decisions on entities

The log names entities by their ids in some epoch, and a replay in one epoch forms other ids.

| option | verdict |
| --- | --- |
| Refuse every time after such a decision | Safe, but where analysts work, only the hourly snapshots could be restored |
| Store the bound mentions with each backup | It needs a scan of the bindings for each backup, and does nothing for existing ones |
| Replay epoch by epoch, to get the same ids | The idle search, refits and failed attempts are not in the log, so the ids would still differ |
| **Read the bindings of the newest snapshot** | Chosen. A binding changes only by a revocation or an erasure, and a restore keeps those anyway |

## The tuning

Calling `requestTuning` in the restore would outlive an abort. So the wanted tuning is part of the manifest, and appears with the restored epoch or not at all. A request to the new service still wins over it.

## Repeated orders

Replaying only the orders after the snapshot would need their places in the log, which the trail's copies lack. So all are replayed, and one that changes no state does nothing. The restored epoch is then compared with the backup. That is possible only if the backup was settled and nothing new was applied, since any other epoch may rightly move mentions.

## A wrong guess

We took the replay for one pass. A long log takes several, which divide it at random, so [a decision could come before its mention](bugs/restores/replay-reads-a-decision-too-early.md).
