# No epoch was published during a purge, which also needed the disk twice

- **Showed:** a mention waited for 43 s of a purge's 49. On a disk over half full no purge began, and no alert said so (`purge-on-a-fuller-disk`).
- **Cause:** a purge was one rebuild inside one epoch.
- **Fix:** its progress is in the manifest, and it takes one step before each epoch. A refit without a review replaces the model, the summaries and the blocking index. Then an eighth of the shards at a time, or as many as fit, are written anew. The query index deletes exactly now, but for the term index, which is filled anew from the profiles. Shards that wait their turn still write erased bytes into new blobs, so all are copied once more. That keeps the one rule by which nodes clean their disks: nothing before a known epoch is needed, and nothing after it has the bytes. `CorefPurgeFailing` is a new alert.
- **Test:** `PurgeTest`, in one step and in many; `PurgeScheduleTest`; both cases.
- **Cost:** A large corpus is written twice, over some thirty epochs. The manifest has new fields. Whoever adds a table to the query index has to delete from it exactly, or add it to `Purger.DROPPED`.

On a tight disk `serve` also closes replaced segments within seconds, since an open file keeps its room.
