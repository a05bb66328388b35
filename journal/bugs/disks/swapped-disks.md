# Nodes that started on each other's disks erased the cluster

**Cause.** A voter deleted every `voter/ID` but its own at its start, and the empty voters founded a new cluster.

**Fix.** A folder knows its address (`NodeIdentity`; a folder of the last version tells it by its `node.json`). On another's folder a node exits with 2 before it writes anything.
A voter drops the files of an earlier id only once it is level with a leader.

**Test.** `aFolderRefusesAnotherNodeAlsoIfAnEarlierVersionWroteIt`.

**Cost.** A new file, `identity`. A machine that gets another address has to start on an empty folder, and is refilled.
