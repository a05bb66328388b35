# Sixteen watchlists at once ended a server

**Found by** an independent test of bursts and limits.

**How it showed.** 16 readers asked what 1,000 entities had gained since epoch 0. The server ran out of memory, though an answer had 335 kB.

**Cause.** Each request fetched the bodies of 20,000 mentions at once, 200 MB, and used only their ids.

**Fix.** The shards send ids, and previews without any mention. What is read is charged to [the gateway's memory](../../memory-of-requests.md). Searches and links, which read an entity's first mentions only for names and attributes, now get them without their texts, and 64 KiB of them at most.

**Test.** The case `watchlists-end-the-server`; `RequestMemoryTest.aPageIsChargedForItsMentionsAndAWatchlistReadsNone`.

**Cost.** None.
