# After a salvage or a restore, ids that had been served named other people

Also `ids-after-a-restore`.

**Cause.** Namesakes share 2^18 short ids. An id is refused only if the tables know it, and those of a lost segment, or from after an export, are unknown.

**Fix.** Once a service has been salvaged or restored, new ids are long, with 47 random bits among namesakes. A restore also draws a random salt, since its epochs may repeat the seeds of the old service.

**Test.** `SalvageTest.assertThatSendingAgainMendsIt`, which several tests call.

**Cost.** Such an id takes about three more bytes in each row that names it. Two restores of one export give new entities different ids.

## Given up

A retired id answers 404 if every copy of its redirect and of its row in the feed of changes is lost (`SalvageTest.retiredIdsAreUnknownOnceTheirRedirectsAndTheFeedAreBothLost`). A salvage already makes it again from either, also in an older snapshot.
Both rows are written to one segment, so losing that is enough. Ids that had been merged into it then lead nowhere either.

1. Take two services, in one of which a few mentions first formed an entity of their own, which was merged later. In the other they joined at once. Once the older assignments have been compacted away, only the lost segment differs, so what is left cannot say whether the id ever existed, nor where it leads.
2. Making the id again from the survivors' names would be a guess, since namesakes share ids. A wrong guess names somebody else, which is worse than a 404.
3. A 410 for each unknown id of that shard would say "erased" of entities that live on, and of ids that never were.
4. Until that compaction, older assignments may still name the id. But they do not say where it led: its mentions may have been revised, erased or moved since, and a redirect is to the largest part at the time.
5. A further copy only moves the question, and one in the manifest, [as for orders](salvage-revives-erased.md), would hold less than one epoch's merges.
