# The bugs of `3a1c9726`

A review of that commit found these. Each row says what went wrong there, worst first within its heading, and the bold ones were mended first.
The names are those of [cases](../../tests/cases/README.md). [The entries](README.md) say how each was mended, and [the limits](../../docs/limits.md) which of them remain.

## Loss: acknowledged data, and backups

| case | what goes wrong |
| --- | --- |
| **`replaced-voter-returns`** | A replaced voter and two empty disks make a quorum of the past. 2,000 of 2,500 mentions are lost, and intact nodes delete their copies |
| **`rotten-voter-snapshot`** | One flipped bit in one voter's snapshot: the same loss, and the right voter is outvoted |
| **`rotten-voter-log`** | One flipped bit in one voter's log: it leads with an old tree, and the bookies delete the newest epoch. A race: it failed in four runs of five |
| **`two-of-three-disks`** | With three voters, writes are on two disks. Losing those loses mentions, epochs, audit entries and a revocation |
| **`swapped-disks`** | Nodes that start on each other's intact disks erase the cluster |
| **`disk-of-an-earlier-cluster`**, **`wrong-seeds`** | One stray disk, or one node with wrong seeds, makes sound nodes delete everything |
| **`zone-of-the-seeds`** | Replacing the seeds' machines founds a second cluster, which acknowledges mentions |
| **`rotten-entry-log`** | A bookie is called whole, and then collects its live copies as garbage |
| **`forgetful-bookie-index`** | A copy of the log that no reader can get counts as whole |
| **`index-deletes-segments`** | One bit in a bookie's index, and it deletes all its intact segments |
| **`rotten-log-end`** | `serve` takes damage at the end of its log for a torn write, and drops 1,500 mentions in silence |
| **`exports-at-once`** | Two overlapping exports exit 0, and destroy the backup |
| **`interrupted-export`**, **`export-not-synced`** | The old export is deleted before the new one is whole, and none is ever synced |
| **`export-deletes-files`** | `export` deletes a user's own files |
| **`out-is-an-input`** | `resolve --out` writes over its input |
| **`copied-cluster`** | A copy of a cluster's folder runs on the original's data |
| **`salvage-outruns-consent`** | A salvage gives up intact data of a node that only restarts meanwhile |
| `salvage-revives-erased`, `salvage-forgets-orders` | A salvage serves erased mentions again, and understates its loss (the project's bug 33) |
| `salvage-undoes-corrections` | A salvage undoes decisions, revocations and revisions, and reports no loss. Redirects vanish too |
| `salvage-drops-readable-rows`, `salvage-ignores-older-epoch`, `salvage-ignores-cached-copy` | A salvage gives up what can still be read: 17,503 mentions for one bit |
| `former-bookie` | Data is offered for salvage while a running node has all of it |
| `lost-audit-archive` | A lost archive of the trail is never reported, and ends exports, drains and the full margin |
| `wait-outlives-salvage` | `ingest --wait` exits 0 after a salvage gave up all that it sent |
| `emptied-while-draining` | A drain never ends, and ledgers stay on two nodes under the full margin |
| paused-rebuild (tested inside) | A ledger ends up naming one bookie twice |
| `two-nodes-one-id` | A drain drains the namesake, and a purge reports done with erased bytes on a disk |
| `notes-of-decisions` | Acknowledged notes and authors of decisions are not stored |
| `logged-reads-and-a-crash` | Answered reads have no audit entry after a kill |
| `damaged-audit-file` | `verify` passes an export whose trail is cut short |
| `last-epochs`, `backup-of-a-high-epoch` | Near epoch 2^28 the service deletes its data, and from 2^27 its backups are refused. `serve` can get there in months |
| | A flipped length in a running follower's log can make it forget an acknowledged write |

## Stalls: crashes, hangs, and epochs that stop

| case | what goes wrong |
| --- | --- |
| **`many-ledgers-restart`** | From about a billion mentions, no bookie survives its start |
| **`many-ledgers-status`** | At that size the status, or a scrape of `/metrics`, ends the gateway |
| **`executor-never-removed`** | After a fault has healed, epochs stop for good, and the status says that all is well |
| **`frozen-disk`** | So they do when one disk stops answering. Also with `VICTIM=successor` and `VICTIM=executors` |
| **`paused-supervisor`** | So they do with one hung supervisor |
| **`rotten-log-of-a-follower`** | One flipped bit in a follower's log stops a cluster of three at its next election |
| **`erasure-stops-epochs`**, **`erase-much-decided`** | Erasing one mention with far-reaching decisions stops all epochs for good |
| **`erasing-many-conflicts`** | So does erasing an id with many bodies |
| **`grown-by-revisions`** | So does an entity that grew by revisions |
| **`full-disk-keeps-post`** | A distributor with a full disk keeps its post for a quarter of an hour |
| `damaged-derived-file` | One damaged file of derived data stops the epochs of `serve` |
| `purge-holds-epochs` | No epoch is published during a purge |
| `purge-on-a-fuller-disk` | On a disk over half full no purge begins, so the deadline passes. No alert says so |
| large-manifests (tested inside) | Manifests outgrow ZooKeeper at about 4 billion mentions, and a long retention kills the voters |
| `silent-servers` | A hung shard server is never given up, and the status shows the full margin |
| `many-keys` | Many attribute keys exhaust the heap in the fit, and leave `serve` alive but deaf |
| `many-tokens` | Users within the documented limit run the voters out of memory |
| `replaced-seeds` | With the seeds replaced, one bad `voters` file keeps the cluster down after a loss of power |
| `restore-of-many-chunks` | A restore of over 3 TB is impossible, and stops the new cluster |
| `restore-into-a-smaller-heap` | A restore that cannot fit repeats for ever |
| `purge-after-lost-list` | Once an old salvage's list is lost, no purge can succeed |
| `purge-waits-for-weeks` | `purge --wait` hangs if anybody erases meanwhile |
| `rotten-journal` | A flipped length in its journal keeps a bookie down for good |
| `rotten-accepted-epoch` | One flipped bit keeps a voter out for a whole term |
| `read-only-worker-folder` | A worker that cannot write to its folder is restarted without pause |
| `steady-feed-open-files` | A steady feed runs `serve` out of open files |
| | Mentions that need more disk than was reserved, or a rebuild on full disks, stop the epochs until nodes are added |
| | A waiting mention cannot be erased while epochs stall. Under a feed, half of all erasures get 503, and a mistyped id never a 404 |
| | A damaged entry log is never freed, and no purge ends on that node |
| | A wrong wall clock starts a purge. A purge's back-off is forgotten with its distributor |
| | `lost-voters` stays in force, and cannot help with two of four gone. Two unloadable bookies of four never reset. Copies wait to move to a new zone |

## Security

| case | what goes wrong |
| --- | --- |
| **`many-headers`**, **`pipelined-requests`** | Anyone who reaches the HTTP port can end a node's server, with no token |
| **`stranger-ends-voters`** | 92 bytes from a peer without the secret end a voter. Also with `NODE_TLS=off` |
| **`stranger-keeps-session`** | Such a peer takes over ZooKeeper sessions, and so stops the epochs |
| **`reconcile-stalls-gateway`**, **`held-connections`** | One read-only token closes a node to everybody |
| **`restore-revives-shared-tokens`** | A restore makes revoked tokens valid again, and switches the logging of searches off |
| **`removed-admin-returns`** | A removed administrator lets themselves in again |
| `late-request-undoes` | A request that its client gave up undoes a later revocation, of rights or of a decision |
| `late-tries` | A try that arrives late does more than the API allows it, with or without a ticket |
| `tokens-after-new-secret` | Changing the secret does not end personal tokens |
| `audit-import-blocks-trail` | One import makes the trail unreadable for good, and exports with it |
| `data-readable-by-all` | Mentions, the trail and exports are readable by every local account |
| `audit-misses-entity` | A reader opens an entity, and `audit --about` does not show it |
| `purge-misses-aborted-restore` | A purge reports done while an abandoned restore's copy of the record stays |
| paused-append (tested inside) | A paused gateway's late append leaves erased bytes |
| `corrected-body-in-conflicts` | The right `read` alone gets a body that a revision has replaced |
| `relayed-handshake` | With `node-tls=off`, a peer relays the handshake and makes its own calls |
| `escapes-in-a-bad-line` | A feed's terminal escapes are printed raw |
| | Netty 4.2.14 has known advisories. Spark's and BookKeeper's were not looked up |
| | A suspended machine keeps its leases on the epoch and on the tokens |
| | Erased text stays in error messages and in a killed `serve`'s temporary files |
| | A stranger can use up Spark's network memory. A weak secret is accepted, and can be guessed offline |
| | A restore, a refit, a retry and a repeated erasure leave no audit entry. A second restore overwrites who imported one |

## Answers that are wrong

| case | what goes wrong |
| --- | --- |
| **`outweighed-decision`** | Later evidence breaks a `different` decision, which still says `held` |
| **`erased-value-shown`**, **`erased-name-shown`** | Entities go on showing the text of erased and corrected mentions |
| **`decided-again-under-load`** | In an epoch of several passes, revoking and deciding are applied out of order |
| **`restore-skips-fresh`** | Mentions that are acknowledged during a restore miss their epoch, and their erasure gets a 404 |
| **`lost-file-quarantines`** | A lost file puts a day of sound mentions in quarantine |
| **`busy-company`** | 8,000 filings of one company in one epoch become 8,000 entities |
| **`late-evidence`** | A day does not part a false merge that resolving from scratch parts |
| `salvage-reuses-ids`, `ids-after-a-restore` | After a salvage or a restore, ids that clients have read name other people. The second fails on `SEED=1`, but not on every seed |
| `crowded-name-search` | A search for a crowded name misses its largest entities, and narrowing misses a bearer |
| `narrowing-by-a-strangers-value` | A narrowed search returns an entity that lacks the value |
| `repeat-in-another-layout` | A repeat with its nested keys in another order is a conflict |
| `changes-after-a-restore` | A follower of `/v1/changes` is not told of a restore |
| `long-rows` | Rows of over 8 KB get a model that is fitted to nothing: precision falls from .98 to .69 |
| `nameless` | 100 unrelated companies named "-" become one entity |
| `new-columns` | New constant columns merge people whose names have nothing in common |
| `prolific-person` | One person's 500 filings become 500 entities |
| `large-entities-merge`, `large-entity-grows` | Large entities never merge, and stop growing at a size that depends on the heap. `same` moves one mention |
| `spoiled-identifier` | Bad mentions spoil a true identifier for good, also once they are erased |
| common-values-at-size (tested inside) | At the target's rate, a placeholder identifier merges strangers |
| `initials-in-any-order` | "SMITH, J. R." and "J. R. Smith" are not the same name to the search |
| `dead-names-hide-live`, `one-name-replaces-another` | Similar names are missed within the documented bounds |
| `smaller-part-keeps-id`, `largest-part`, `largest-part-inherits` | The smaller part of a split keeps the id. The first fails on most seeds |
| `room-after-revoking` | A decision gets a 200 and is then revoked for the limit of 10,000, even when fewer stand |
| `decided-again` | A decision that is made again is listed last, and not first |
| `keys-without-punctuation` | `ShareClass` and `share_class` are two keys |
| `random-histories` | Checks every read against an oracle, over random histories. Run it on many seeds, also with `NODES=3` |
| | `settled` is said while probes are still carried over. A refit that got a 202 is given up without a word |

## Commands and clients

| case | what goes wrong |
| --- | --- |
| **`quote-in-a-tsv`** | Two ditto marks swallow 600 of 1,000 rows, with exit 0 |
| **`tomorrows-file`** | With `--number-rows`, tomorrow's file displaces today's rows, and `ingest` says nothing |
| **`nested-columns`** | A dict or struct column loses its attributes. The Python client stores no value at all |
| **`gzip-in-parts`** | A damaged gzip file gives 100 of 300 rows, with exit 0 |
| `above-is-ignored` | `restore --above` is ignored on a second run, so epochs go back |
| `missing-locale` | With a locale that is not installed, searches find nobody and ids are garbled |
| `compare-says-equal` | The page on which analysts decide marks different names, dates and addresses as equal |
| `ruled-out-would-fit-better` | A mention's page recommends an entity that a "different" rules out, if a "same" was overruled |
| `dates-with-a-zone` | A birth date from Parquet moves back a day |
| `output-on-a-full-disk` | A result that cannot be written gives exit 0 |
| `slices-of-two-epochs` | Four commands exit 0, and nothing is restored |
| `overlapping-ids-on-spark` | On Spark a row is lost to an overlapping id, with exit 0 |
| `spark-replaces-a-link` | `--spark` replaces a link or a pipe that is given as `--out` |
| `slow-uplink` | A restore or an ingest over a slow link never finishes |
| `python-stays-at-429` | The Python client never leaves a node that answers 429 |
| `cluster-down-by-a-link` | `cluster down` through a link exits 0, and the nodes go on |
| `settings-are-ignored` | `cluster up` on an existing folder ignores its settings |
| `cluster-folder-names` | A cluster fails in a folder with an accent, and writes outside one with a comma |
| | Parquet bytes that are not UTF-8 are changed; a column headed `#` is dropped; `ingest` of nothing exits 0; a small Parquet file exhausts the heap; and more |

## Mended before

These failed at `f378582`. They have to go on holding.

| case | what must hold |
| --- | --- |
| `old-disks` | Two old disks and a late intact one lose nothing |
| `wide-filing`, `huge-entity-read` | Wide mentions stall no epoch, and no read ends a server |
| `placeholders`, `dates`, `other-peoples-facts`, `long-company-names`, `mixed-sources` | The model is not misled |
| `narrowing`, `column-names`, `two-tables`, `odd-ids` | Keys, tables and ids mean the same everywhere |
