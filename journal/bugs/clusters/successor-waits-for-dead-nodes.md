# A successor needed 26 s to go on

- **Found by:** the run on 500 nodes.
- **Showed:** it was elected after 8 s, and had continued 18 s later. With 1,024 shards on seven local nodes, one more silent node cost 9.4 s.
- **Cause:** timeouts that grow with the cluster were waited out for nodes that were plainly gone, and the standby had not read the manifest.
- **Fix:** [five waits are cut](../../a-quicker-takeover.md).
- **Test:** `ResidentFaultsTest.silentNodesCostASuccessorOneShortWaitHoweverManyNodesThereAre`; `SilentLeaderCheckTest`.
- **Cost:** the next in line reads the epoch pointer every 5 s, and holds the stacks of lasting snapshots.
