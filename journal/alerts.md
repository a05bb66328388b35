# The cluster's health in `/metrics`, and alerts on it

A new operator found that a cluster node's `/metrics` had the same families as `serve`. None told of nodes, copies, voters or disks, so nothing could alert on a lost copy.
The status had those figures. [The runbook](../docs/operations.md#alerts) lists what there is now.

## Who reports on the cluster

The status asks every bookie and voter, and may read every ledger's metadata. Nothing was measured here; the choice follows from counting requests.

| | |
| --- | --- |
| Every node | At 1,000 nodes each scrape would be a million requests |
| The distributor alone | Its figures vanish just when no distributor is elected, which is one of the things to alert on |
| **The voters** | At most five surveys, whatever the size, and if no voter is up, no node is ready either |

So the rules combine several reports. They take the most hopeful one, since a single voter that is cut off sees a ruin, and has its own alert.
A voter that cannot learn the figures leaves them out, because zero missing copies would be good news. `CorefHealthUnknown` fires if all do.

## A node that is down stops being down

After `--lost-after`, 30 seconds by default, the cluster replaces a node and drops it from its list. A rule on `coref_cluster_nodes_down` that waits two minutes would never fire, and a cluster of five
that has shrunk to three would call three voters complete. Only the operator knows how many nodes there should be, and has told Prometheus. So both rules count its targets.

## The age of the oldest waiting mention

The log has no times, and clocks of different nodes are not to be compared. Each gateway already remembers what it has acknowledged until a snapshot holds it, and now also when, on its monotonic clock.
That is lost with the gateway. `CorefEpochStalled` covers the gap from the distributor's side, and `CorefNoDistributor` covers having none.

## How the rules are tested

`acceptance/test_monitoring.py` gives `promtool` an hour of made-up series of six nodes for each trouble, and expects exactly the right alerts, also none where a trouble is brief or one voter is wrong.
Made-up series cannot show that a metric exists, so a real Prometheus also scrapes a service, finds every metric that the rules name, and sees the service die. With `--nodes 3` it does so on a cluster, and sees
the lost node, voter and copies. `./test` spares itself that cluster: `MainJobTest` reads the same metrics from the one whose node it has killed.
