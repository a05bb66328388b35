# Waiting nodes flooded a slow voter, and no quorum formed

- **Found by:** our run on 500 real nodes, and the testers' run on 140.
- **Showed:** after a loss of power no quorum formed on 500 nodes, and on 140 it took 85 s. A voter with one core had 12,000 connections.
- **Cause:** every process gave a handshake one second, and then began another. Sessions also knocked at ZooKeeper's port, and the voters' own questions stood in the same queue.
- **Fix:** see [a quorum under a crowd](../../a-quorum-under-a-crowd.md).
- **Test:** the case of this name, `RpcClientTest`, `VoterBackOffTest` and `ServingVoterProviderTest`.
- **Cost:** the port +7, which lies among the ten that nodes need open. From 1,024 shards on, a node hears of a quorum up to 7.5 s late.
