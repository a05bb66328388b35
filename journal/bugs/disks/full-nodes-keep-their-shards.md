# Full nodes went on serving shards whose files they could not fetch

**Found by** an independent test of full disks.

**How it showed.** With three of six disks full, 6 of 100 look-ups got a 503 for good, although the other nodes had every file.

**Cause.** Only the owners of the files moved. The plan of who serves a shard knew nothing of full nodes.

**Fix.** A full node serves only the shards that it owns, and is given no others for evenness.

**Test.** The case `full-nodes-keep-their-shards`; `fullNodesServeOnlyWhatTheyOwnEvenIfThatLeavesOneZone`.

**Cost.** A shard may be served from one zone, of which the status warns. Its queries can still fail for the seconds that the move takes.
