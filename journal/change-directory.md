# A directory for the feed of changes

**The problem.** Changes are kept at each entity's home shard, in a list for each epoch and kind. The feed asked for every list: 20,000 requests for one epoch at 4,000 shards.
A page ends after about a thousand, so one change took 12 pages.

| option | |
| --- | --- |
| File an epoch's changes on a few shards | A day's changes are too many for a few, so the number would have to be stored for each epoch. Cursors and the recovery of redirects rely on the home shard. Not built |
| Put a bitmap into the manifest | The feed outlives the manifests. Not built |
| **One more row for each epoch, with a bit for each list** | The lists, their order and the cursors stay as they are. A missing row only costs time |

The shards report their lists in an exchange that the query index has anyway. Only an epoch of several passes needs one more stage.
Up to 64 shards there is no directory: all lists of several epochs fit a page, and an epoch without changes then writes nothing.

**Measured** in `ChangeFeedTest`, at 1,000 shards: one change takes one page and 2 requests, where there are 5,000 lists. The row takes at most 2.5 KB at 4,000 shards.

**Left.** A small epoch has about one change in each list, so a page of 1,000 changes is still about 1,000 requests. Directories are read one after another, 128 to a page.
