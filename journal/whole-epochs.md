# Whole epochs

## The problem

A tester's filing was acknowledged, and no snapshot had it: [the bug](bugs/epochs/overflowing-filing-is-dropped.md). Nothing compared what an epoch had taken with what its cut held. And passes took items by their places in the log, so a withdrawal, an erasure or half of a filing could come before what it followed.

## The count

The log counts the items of each stream as it acknowledges them. `ReadMentionsStage` counts what it reads, in the passes that are kept. An attempt fails unless the two are equal. That costs nothing, and shares no code with the division of passes.

It does not count each item's fate at admission. Numbering adds withdrawals and notes, and withholds parties, so that sum would have to repeat its rules. `AllHistoriesTest` checks instead that each body is served, withheld, superseded or a conflict.

The price: a wrong count in the log now stops the epochs, with a message, where it used to pass.

## The division

| option | why not |
| --- | --- |
| by position, with shares that nest | it drops nothing, but still parts the commands on one id |
| by id or filing only | the bodies of one id can overflow a task, and could then only run without a limit |
| by id, and by position above some depth | the first sketch. Its halves do not nest at that depth, which was the bug |
| **three hashes, one after the other: filing, id or line, position** | chosen |

A lone id would be halved 32 times before anything parts, with a failed pass each time. So the planner only counts while one half is empty.

Bisecting by key, after failures, now keeps a line under its filing's key. So a party that fails has its whole line quarantined.

An epoch of four passes or more used to give each a stretch of the log. Now each reads the whole cut, as two or three always did. The backlog bounds a cut to about that many, so only an old log pays more. This was not timed.

A sorted base keeps its stretches, since its gain is that a name lies in one pass. Two commands on one id can still fall into different passes of such an epoch.
