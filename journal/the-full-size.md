# Three billion mentions on a thousand nodes

## The questions, written before the runs

1. **64 nodes of 3 million.** Do the store of replicas and the resident workers keep every acknowledged mention through real power losses and a split of the network, under load?
   What do a load, a day and the check cost there, and so what will fit into the 900 core-hours that we have for the full size? One machine can neither lose its page cache nor hold this corpus three times.
2. **About 300 nodes, nearly empty, for a few minutes.** Above 256 nodes this network delays a first packet by seconds. Does a cluster form and publish epochs there?
   A failure to start at 1,000 nodes would cost a quarter of the budget, and no smaller cluster has those delays.
3. **1,000 nodes, once.** Do barriers, connections, voters and recall hold at 3 billion mentions?

   The pool refused that cluster: it lent at most 500 nodes that day. So the same questions go to half of the size, at the same density: 500 nodes, 1.5 billion mentions, days of 50 million, and one name on 5 million.
