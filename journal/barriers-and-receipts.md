# The service says whether mentions are in

## The problem

The command and Python each inferred it, from the epoch E+2, the counters of the gateways, a repeated mention and the last salvage. They found their conflicts by subtracting two totals, and then searching the list.
Four cases fooled them: a restore, a second run of a Kafka feed, an erased conflict, and a filing in Python.

## Waiting

A *barrier* names the history, the last salvage, and an epoch that is certain to hold all that was acknowledged. That is E+2, or an earlier one that is found to hold the whole log. The client keeps it, so any gateway can answer.

| option, weighed on paper | why not |
| --- | --- |
| the log's cut in the barrier | it grows with the gateways, and a later cut leaves out trimmed streams. It would save one epoch only while others keep sending |
| `history` in each acknowledgement, for the clients to compare | the rule would stay in every client, and a repeated run has no acknowledgement |

Since then a barrier [notes the cut after all](sending-a-day.md#waiting), if that is short.

A gateway remembers that an epoch lacks some of the log, so waiting clients make it read the streams about once an epoch.

## Conflicts

A *receipt* has the same history and salvage, and 63 bits for each mention: 39 of its id's key and 24 of its body. They lead to the bucket in which the id's conflicts lie.
A mention that has lost is reported in every run. One that has won is reported only if the conflict is new, which the snapshot from before the request shows. If that has expired, any change in the totals of conflicts or erasures counts as new.

| option, weighed on paper | why not |
| --- | --- |
| send the lines again, to be checked | a pipe, a topic or a generator cannot be read twice |
| count each run's losers in the epoch | every request would need a ticket, and the counts a place in the record |
| give the client the list of conflicts | it needs the right to read, and grows with other clients' conflicts |

Neither token is signed. A forged one changes nothing in the service.
