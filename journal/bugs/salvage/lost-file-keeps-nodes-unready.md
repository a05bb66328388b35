# A lost file kept nodes from becoming ready

**Found by** an independent test of the salvage.

**How it showed.** After a restart with one file lost everywhere, two of three nodes said at `/readyz` that they were still fetching their shards, until the salvage. With more files lost, no node was ready, and `cluster up` did not return.

**Cause.** A node was ready only once all of its shards had loaded.

**Fix.** It does not wait for a shard with a file that is listed as lost.

**Test.** The case `lost-file-keeps-nodes-unready`.

**Cost.** A node that cannot load its shards reads that list once a second.
