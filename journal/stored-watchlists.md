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

## Late requests

Tickets would have needed a third kind, for readers. Each user's lists have one version instead, which outlasts their deletion.
A change raises it even if the list stays the same: such a request may be meant to take back one that is still on its way.

## How it is judged

`random-histories` changes three lists at random, repeats old requests, and compares each report with the assignments of the two epochs.
`watchlists-outlast-faults` kills the nodes of a cluster under three writers, and restores a backup into another.
