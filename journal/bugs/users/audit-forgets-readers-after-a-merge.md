# `audit --about` lost the readers of a merged entity

**Found by** the testers' report on the manual's promises.

**How it showed.** After a merge gave an entity a new id, the trail named none of its readers.

**Cause.** The id was compared as text.

**Fix.** The gateway collects the former ids of all the entity's mentions. Following each entry's id forward lost, since it misses the smaller part of a split. A reader of the other part, after a split, may be listed too. **Cost:** each page reads one row for each mention of the entity, and needs a readable snapshot. An entity of millions may take longer than a request may.

**Test.** `audit-forgets-readers-after-a-merge`.
