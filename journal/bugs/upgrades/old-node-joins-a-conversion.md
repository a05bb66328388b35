# A node of 0.2.0 joined a cluster that was being upgraded

- **Found by:** a search for other forms of [the older version serving a folder](old-version-runs-during-a-conversion.md).
- **Showed:** A node that had been down returned with 0.2.0 during the conversion. It registered, its bookie came up, and the others began to make it a voter. No loss was seen. But nothing kept its distributor from leading, and so from rewriting the backups' state.
- **Cause:** Only the greeting of the nodes' own calls had changed. The login of ZooKeeper and BookKeeper had not, and the node's own folder had never been claimed.
- **Fix:** That login has changed too.
- **Test:** `old-node-joins-a-conversion`, and `SaslConfigurationTest`. A first version of the case waited for the old node to stand for distributor or to take a mention, and so passed without the fix.
- **Cost:** None, since all nodes are upgraded together.
