# The last known wrong answers of 0.4.0

The README listed seven known issues, and the entries of this release named ten more. Each was tried again. This entry has what was decided; the cases have the inputs.

## Mended

| what was wrong | the fix | options that lost |
| --- | --- | --- |
| A service whose mentions were all withdrawn or erased was not upgraded | any snapshot that is not empty is | |
| A filing lost or changed a party within one revision, and nobody was told (`filing-changes-without-a-revision`) | the numbering lists a conflict under the id of the line's first place, where a receipt looks. It is a copy of the body that has that id, so an erasure removes the right text | letting the later command withdraw the party: requests without a ticket have no order. A row for each line: every filing would pay. The dropped party's body as the conflict: its erasure would miss it |
| A source that had found no room in a profile stayed unnamed (`source-stays-unnamed`) | further names wait in pages of 32, and move up when a shown source has lost its last mention. An entity of few sources pays nothing | reading mentions at the query: no bounded number of them shows a rare source |
| A gap of an earlier version hid a party (`old-gap-hides-a-party`) | one note of the highest number, for a filing with a long gap. An upgrade and a restore of an old export write it | marking every sixth number, as before: a tagger's ids such as `DOC#4127` would need hundreds of rows an article. |
| A misspelt key gave an exact 0 (`unknown-key-gives-an-exact-zero`) | each shard keeps one row of its keys' hashes. Only an empty search by an unusual key reads them, on 1, 16, 256 and then all shards | the model's keys: they come from a sample. A row at each key's home: every shard would send mail to some twenty others in each epoch |
| A restore served what a trunk or a branch had erased (`branch-serves-an-erased-mention`) | it reads the others' erasures, and asks if it lacks any | applying them unasked: a trial on a clone is the same bytes, and would cost a mention |
| "BEPA" in Latin letters hid a Cyrillic name | the search has a second reading of such a name. The model keeps the first | one reading: "HP" would become "nr" |
| A chain that a merge binds got a 200, and was contradicted | [the gateway looks up the chain](bugs/decisions/chain-beyond-the-heap.md) | |
| Two registers of one town passed for renamings | a town or a county no longer vouches for a new name. Such a row is served and listed, and its saved id does not follow it (`id-follows-a-bare-renaming`) | |
| "X per Y", "X C O Y", "X/c/o Y"; 35 more roles of companies; `18-25` and `65+`; the count of `ingest` | rules of the readers, with no new pattern on a mention's path | |

The new rules for names changed no F1, to three places, on the tuning parts of 21 labelled sets.

The table of keys costs a task one hash for each attribute of a new mention, and one look-up. It is written only for a new key. That was not timed. It keeps 24 bits of a key that only an erased mention had.

### A gap that plain mentions leave

A plain mention can bring an id such as `DOC#40`, which a later line of that filing did not ask for (`plain-gap-hides-a-party`). We had thought that every mention would pay for a fix. But each filing is asked for its numbers up to 9 anyway, so only an id that ends in `#` and two to five digits needs a note. The task that reads the log sends one for each such filing, with the highest number that it has seen. Other mentions pay one search for `#` in their id, and `WorkCountsTest` has the same counts.

| option that lost | why |
| --- | --- |
| no note if the task has just read the number before | the record would depend on how the log is divided among tasks |
| a note from 7 on | the note of an id of 256 bytes would have 257, which a restore refuses |
| a line asks for all 99,999 numbers if it has a new party | every first line has one |

A note is a withdrawal of `DOC###`. It held its number as the first kept revision, and so would have withdrawn a sender's own mention with that id. The number now lies far below any revision.

Another form had no gap at all. The numbering saw only stored mentions, so it missed plain ones of its own pass, and in a replay those of all earlier epochs. An id that is asked now also answers with the bodies that are on their way to it. They count in the order of epochs and revisions, and after a line of their own revision. Only a pass with one-line filings pays, by one look-up in a set for each body.
Random histories then showed that a replay let the first of two bodies of one revision keep a number, where admission ranks them. It now ranks them too.
A plain mention that comes in a later epoch than the line is a further party, since its sender has chosen the id.

### Gone mentions after a merge

An erased mention counts where its neighbours go. The history has only counts, so after a merge it followed the larger side (`gone-mentions-follow-a-stranger`). Naming its neighbours would take a row for each pair of mentions.
Now it is tied as soon as its neighbours are joined by other mentions that the id has named. A tied mention counts for an entity only while that has all the others, and a tie no longer ends for good. The first version tied it only if the others were at least as many. That spares a stray's return, but small merges add up, and neighbours that part can be outvoted by fewer.
The price is a 300 where somebody who knows the neighbours could answer, so the oracle now allows one in that history. It matters only to an id that needs gone mentions for its half. How often that is was not measured.

## No fix

**A large chain** without a legal form, a number or a common contact is the same bytes as [a role](names-that-stand-for-nobody.md) whose word is not listed. From 200 addresses on it stays apart. Below that the same two inputs are read as a chain, since chains of 14 to 150 branches are far more usual. No threshold serves both.

**An erased party under quite another name, and a newcomer that is taken for an erased one.** What an erasure keeps has to [fit many people](parties-of-a-filing.md#erased-parties). If it mistakes a share p of strangers for the erased party, then a list of N people leaves pN candidates for who that was. So fewer dropped newcomers mean a closer identification. We worked out 16 more bits of the birth date or the identifier: they would catch a renamed party that keeps one, but single the person out among ten million. With the 8 bits of facts that there are, one newcomer in 256 would be dropped. With a bare name, a renamed party and its successor are the same bytes. A sender who gives the parties ids has neither fault. That proof holds, but it was wrong to conclude that there is no fix: [the service now withholds such a party, and says so](parties-of-a-filing.md#erased-parties).

**Filings that 0.2.0 mixed and 0.3.0 upgraded** are [the same bytes](bugs/upgrades/old-filings-of-two-sources-stay-one.md) as those sent to 0.3.0 with `--shared-docs`, or with a colon in their ids. The manifest does not say which version founded a service. Here the cautious reading was not taken: it would cut the true links of everybody who followed the manual of 0.3.0, to help those who skipped a step of its upgrade. A second look found two traces of 0.2.0, and neither will do. Its segments last only until they are merged. And 0.3.0 notes a tuning in the manifest when it upgrades a service, but also when it tunes or restores one.

## No fault

**`merged` and then `ambiguous`.** `merged` says that an id is retired and where its mentions went, which is all that a follower written for 0.3.0 understands. The second entry says what the id opens now.

**Howard Baker's "Baker".** We loaded the 57,424 mentions into `serve` in one day and in five. Of the 23 "Baker" in articles on Howard Baker, the 12 in articles without James Baker were Howard's both times. The others are in three articles that name both men. One of those is there twice, with five "Baker" that go to James as a block, and by the text four of them are James. The last mention was right in one load. [The limits](../docs/limits.md#what-can-be-merged-wrongly) have that case.
