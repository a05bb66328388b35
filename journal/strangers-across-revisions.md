# Strangers across revisions

## The problem

[Strangers](strangers-under-one-id.md) were looked for only in tables, and never at a higher revision. Two feeds of 200 people, with the same ids and timestamps as revisions, lost 200 of them with exit code 0 and no conflict (`higher-revision-replaces-a-stranger`).
A correction to another party is the same bytes, so the service cannot keep both. It can only say so.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| keep the stored party, as for a table's row | the winner would depend on the order of arrival, and the highest revision is promised to win |
| judge at the time of a receipt, and store nothing | a sender without `--wait` would never see it, and each receipt would scan the superseded bodies |
| compare each loser with the body that it meets | three revisions give other conflicts in another order |
| compare each loser with the final winner | a renaming and a later move add up to a stranger, and each revision would judge all earlier ones again |
| **compare each revision with the next higher one** (`ReplacedParties`) | chosen |

The list is then a function of the set of bodies. `AdmitMentionsStageTest` checks that on 100 orders in four groupings. A new highest revision costs one comparison. One that arrives late scans its bucket of superseded bodies, a 65,536th of them, to find its neighbours. So a backfill of a long history is cheapest from the oldest on. That cost was not measured.

The body stays superseded too, so a replay of an earlier version's log reads the same tables as before. Such a log's bodies are stamped as corrections, and list nothing new.

## How strict

The rule for a table's row holds back up to a third of the whole-row changes in noisy sets. A sender who raises a revision means a change, so `isReplacement` lets one change pass without support.

At first a new name needed nothing at all, to keep `late-revision-is-a-conflict`, whose companies had only a name. Two registers of bare company names then replaced each other in silence, as did people of one given name (`bare-names-replace-each-other`). A renaming is the same bytes, so it is now listed too, unless some value stays. A country, a status or a batch number does not count, since whole registers share one. The case, which is about the order of arrival, gave its companies a city, and then a trade, once [a town no longer counted](the-last-known-wrong-answers.md).

In a table, a new surname now needs a date of birth, an identifier or a contact (`stranger-passes-for-a-marriage`). The labelled sets were not measured again.

## What a topic has to remember

A second `--wait` asks whether a reported conflict was corrected since. The client kept the winners' fingerprints in the offsets and in notes, which ended at 40,000. Now the conflict's row has the fingerprint of the body that it first lost to (`ConflictCause`). That depends on the order of arrival, so exports leave it out.

The first plan dropped the client's comparison altogether. But requests run in parallel, so a correction can overtake the conflict that it corrects, and would then be that conflict's cause for good. The client therefore still ignores a winner that is among its own records, in memory.
