# Stored watchlists

## The problem

To follow 5,000 people, a user had to keep the list and the last epoch, and send five requests. No page let anybody follow a person.
A stored list has to be as durable as a user, be in backups, cost an epoch nothing, and keep nothing of somebody who is erased.

## Where the lists are kept

Only the last was built. The others lost on paper.

| | |
| --- | --- |
| In the snapshots, as decisions are | Each press of Follow would bring on an epoch, and wait for it |
| In the table of users | Backups and three disks come for free. But every gateway fetches and parses that table after each change, on the path of every request. And any reader could keep changing it, and so hold off the compare-and-set of their own removal |
| As records of the audit trail | Nothing can be removed from the trail, and reading a list would mean reading all of it |
| A blob for each list | It has no limit in ZooKeeper, but needs its own collection, salvage and files in a backup |
| **One more chunked znode beside the users** | It changes in one transaction with its entry in the trail, as they do. Only a gateway that is asked for a list reads it, and then only the chunks that it lacks |

The price is a limit of 8 MiB for all users, which is about 1.6 million ids. An id takes five bytes. Sorted differences would take three,
but a list would lose its order. A backup has the lists in the last file of its trail only, so a deleted list leaves it within seconds.
That file is written again after each new entry, so with logged searches and full lists it costs up to 8 MiB each time.

## Nothing is computed for a list

A list holds ids as they were given. A report reads the log of changed mentions, which already follows an id through merges, splits and redirects.
So no epoch knows of the lists, and a day costs what it did. A page reads up to 10,000 ids, in batches that grow from the page's length to 1,000.
Its cursor is an id and not a place, so following somebody between two pages repeats and skips nobody.

A browser test showed what the oracle had agreed to: a followed person who was merged had "lost" all her filings, and one that came after the merge
was in no report, ever. Programs may rely on those lists, so they stay, and a merged entity also has `successor`, which compares what its id opened then and now.

## Marking as seen

`--mark-seen` passed an entity's changes beyond 1,000, and those before a later `--since`. It now refuses both, and `watch skip` goes on knowingly.
Listing them all was not built: an epoch logs only 1,000 mentions for an entity, so the lost ones would take a scan of all changes. Whoever follows a hub needs `export --from`.

## Late requests

Tickets would have needed a third kind, for readers. Each user's lists have one version instead, which outlasts their deletion.
A change raises it even if the list stays the same: such a request may be meant to take back one that is still on its way.

## How it is judged

`random-histories` changes three lists at random, repeats old requests, and compares each report with the assignments of the two epochs.
Four planted bugs, in the cursors, the end of a range and the report of a merge, were each found within ten steps.
`watchlists-outlast-faults` kills the nodes of a cluster under three writers, and restores a backup into another.

## Times

Through the Python client, from `coref serve` on four cores of a machine at a load of 40, with 1,020,000 mentions in 247,000 entities. One of them has 20,000 mentions,
and is on each list. A day of 30,000 mentions came between the last two columns. Each cell has the best and the worst of three runs, in ms.

| ids | store | report, nothing changed | report after the day | changed |
| --- | --- | --- | --- | --- |
| 33 | 20–29 | | 8–10 | 2 |
| 5,000 | 23–37 | | 95–116 | 387 |
| 100,000 | 213–364 | 454–851 | 1,479–2,303 | 7,860, of which 243 were merged |

Finding which ids of a list lead to an entity, as its page does, took 5 ms for the shortest list and 258–353 ms for the longest.

On a local cluster of three nodes, following one entity took about 105 ms and reading a short list under 20, whether the table was empty or full.
A voter keeps its last 500 transactions, so we replaced a list of 100,000 long ids 200 times (407 ms each), and then filled the table, which took 1.6 million ids.
No voter ran out of its 384 MB, and at the end the fullest held 73.
