# Replacing and dropping a source

## The problem

A row that a new list lacked stayed for good, so a person who left a sanctions list stayed on it. [Withdrawals](withdrawals.md) existed, but a user had to work out the ids. A Kafka tombstone and a delta file's `DEL` were bad records. Erasure took one request for each id: 17 a second on a million mentions.

## Who finds the mentions that a load lacks

| option | |
| --- | --- |
| The epoch withdraws every mention of the source with a ticket below the load's | A row that loses to a higher revision leaves no ticket, so an analyst's correction would be withdrawn. Exports have no tickets. It needs a scan inside an epoch, which holds up all other feeds, and a new kind of entry in the log, in replays and in salvages |
| An index from each source to its mentions | Every mention of every day would pay for one more row |
| **The client lists the source in a snapshot, subtracts its files, and sends ordinary withdrawals** | Chosen. The engine does not change, and the guard against withdrawing over half can refuse before anything is sent |

The first two were weighed on paper. The price of the third is that listing reads the id of every mention, and that a mention which arrives during the command stays.

The withdrawals carry the ticket that the command drew when it began, so a later command wins over a late try. Each line has the revision that was listed, as `seen_revision`. Without it the gateway looks up each id, and searches the whole backlog for each request.

The client keeps 64-bit hashes of its ids. A collision would keep one mention that should go: for a million of each, once in 18 million runs.

## Several parts

Parts relied on any other run that was alive. A replacement has to know that the others are *done*, so the part with the first share waits for that, and takes over the share of one that dies. Two runs can both hold the first share, and would wait for each other. So a heartbeat now says whether its run has sent all that it has undertaken.

## One point for all parts

The source used to be listed after all files were read, so whatever a feed had added by then was withdrawn. Now the command takes its fence and its snapshot as it begins, beside the reading. The other parts wait for the first one's verdict, which names its epoch, and hold that epoch in case they have to take over.

| option | why not |
| --- | --- |
| Take the fence only once the files have passed | A refused command would disturb no running one. But the rows that an earlier replacement stored in between would need a second listing, which cannot tell them from a feed's |
| Each part judges for itself | Each would read all files and list the whole source |
| The parts share the snapshot, and send at once | After a refusal their rows would be stored, and would disarm the guard for the next run |

## Marking the log

The snapshot is the first that holds all that was acknowledged before the command. Its cut comes when the running epoch has ended, and what arrived until then was withdrawn too (`busy-replace-withdraws-what-a-feed-adds`). We weighed these on paper:

| option | |
| --- | --- |
| Keep whatever came after the last snapshot | Rows that were acknowledged before the command would outlast it |
| End the next cut at the sealed streams | A cut has to hold all that was acknowledged before it |
| Read the ids from the later streams | They are trimmed at the publication, and one gateway might have to read a whole day |
| Let each stream carry the last ticket from when it was opened | Exact, since the fence seals all streams. But every `coref ingest` draws a ticket, so nearly every row would grow |
| **Let each stream carry the last *mark*** | Built |

After its fence, a replacement draws a second ticket, raises the log's mark to it, and seals all streams. A stream reads the mark beside the creation of its ledger, and its bodies note it as `afterTicket`. The listing leaves out the bodies that note the mark or more. The replacement's own ticket would not do, since an overtaken replacement may store rows between that and the fence. Parts pass the mark on with the planned epoch. `coref serve` needs no mark, since its gateway reads the last ticket from memory.

**Costs.** A cluster on which nothing was ever replaced pays one read of ZooKeeper for each stream. After the first replacement its appenders decode and encode each mention once more, and a row is 2 to 4 bytes longer. In `coref serve` rows are that much longer once any ticket is drawn. A plain repeat whose note differs takes admission's slower path, as a repeat by `coref ingest` always has.

**We had hoped that this would end the round to the voters for corrections,** and mend a late withdrawal on a cluster. It does neither. Each ticket would have to mark the log, since nothing tells which are for withdrawals. A day's clients on 2,000 nodes would then seal each other's streams 2,000 times, and so would each window of a topic. Checking the ticket counter in the commit of a stream's position is exact too, and abandons the stream just as often. Waiting for the counter before each append is the round trip that plain requests are spared.

## A late request of a killed replacement

Its rows came after the next replacement had listed the source, and so stayed (`killed-replacement-adds-a-row`). Now a replacement notes its ticket for the source before it lists, and a gateway reads that note for each request of a replacement, between parsing and appending. Parts have tickets of their own, so they are known by the contents of all files and the options. Two runs that agree in those send the same rows, so neither can harm the other. Each part reads all local files once more for that; of an object it takes the ETag. Names and sizes, which we used first, let in the rows of an earlier list of the same length.

| option | why not |
| --- | --- |
| The epoch drops the rows of a fenced ticket | It is exact, but the fence would have to be in the log, in replays, exports and salvages, and reach every shard |
| The gateway looks again after the append, and withdraws what it has stored | A late row with a higher revision would take the good row with it |

A gateway that had passed the fence, and stalled before its append until the later command had taken its barrier, still added its rows (`stalled-replacement-adds-a-row`).

| option | why not |
| --- | --- |
| Check again just before the append | The gap is shorter, and the case would miss it, but a gateway can stall after any check |
| A request notes that it is under way, and the later command waits for it | A dead gateway looks like a stalled one, so the wait is endless or ends by a clock |
| The late row loses by its ticket | Its id is in neither the listing nor the later files, so there is nothing for it to lose to |
| **The later command seals all streams, and a request may go only to a stream that was open before its check** | Built. An append carries a `Precondition`, which the log checks each time that it is about to write it to an open stream. Such a request is never forwarded. It costs one more read of ZooKeeper for each group of appends, and one sealing for each replacement. Withdrawals pass the same fence |

## Tombstones

A topic used to send no ticket. Then a key that is deleted and inserted again would stay out, and a tombstone that is read again would withdraw a later revision. Now each window of records has a ticket, and withdraws the ids whose last record in it is a tombstone. Any replay ends in the state of each key's last record.

That needs the tickets of a partition to rise across members. So a member draws the ticket at a window's first record, then commits, which proves that it still owns its partitions, and ends the window when it gets another. An idle topic draws none.

## Erasing in bulk

One request has one look-up for each 256 ids, one audit entry for each 100, and one count of pending erasures. That count was the version of a znode, so the bulk ones are added up beside it.

## Measured

`bench/sources 1000000`: `coref serve` and the commands with `--wait`, on 4 cores of a machine with a load of 50 to 90. There were two runs, of which only the second had the last three lines.

| | wall, in seconds | the service's CPU |
| --- | --- | --- |
| load a register of a million into the empty service | 113, 77 | 158, 152 |
| replace the OFAC list beside it, unchanged | 6.0, 6.7 | 2.3, 1.9 |
| replace the register by 99% of itself | 21, 25 | 29, 31 |
| drop it | 61, 66 | 120, 118 |
| load it again | 103, 83 | 236, 208 |
| erase 100,000 of it | 14.5, 12.3 | 29, 32 |
| load those 100,000 under new ids | 21, 17 | 22, 22 |
| withdraw 100,000 by a delta file | 21 | 36 |
| withdraw 100,000 by tombstones | 19 | 35 |
| withdraw 700,000 from Python | 42 | 127 |

Erasing went from 17 ids a second to 7,000. It is quicker than loading them, and takes about 40% more CPU. The interfaces that send bare ids cost little more than the others, so searching the backlog for each request was not the gap that we had feared.

**What stands in the way:** a listing reads every mention's row, which the second line puts at 2 µs each at most. For three billion that is up to 6,000 core-seconds, through 16 streams, for a list of any size. That was not tried.

## What the histories found

`random-histories` runs the commands, and kills them or the service meanwhile. It found [a flaw in the rule for ids](one-rule-for-ids.md), which any withdrawal or erasure could meet. It also had one of its own: it compared a restored service's tickets with those of the old one.

A longer history got a 410 for the changes of mentions. A cut counted as part of [a base](a-sorted-base.md), whose changes are not logged, if the model was fitted to more mentions than were stored and the cut was in the order of names. After any removal the first is true, and a hundred withdrawals have one name, the empty one. So every large removal but the first sent all mirrors back to a snapshot (`removals-pass-for-a-first-load`). A service that may have shrunk now needs twelve names in order.
