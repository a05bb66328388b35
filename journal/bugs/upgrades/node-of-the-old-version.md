# A node that had missed the upgrade stopped the epochs

**How it showed.** A machine that was down during the upgrade came back with version 0.1. Every distributor crashed, and the other nodes failed on its status, also at their start.
A tester of the operator's tools found it (`cases/upgrades/node-of-the-old-version`).

**Cause.** Only the logins of ZooKeeper and BookKeeper had changed. Spark and the nodes' own calls let the old node in, and its messages lacked new fields.

**Fix.** It is refused at every port. Spark's secret now depends on the cluster's id, which also keeps out the workers of another cluster with the same secret. The calls begin with `coref/2`.
An operator's own Spark has a secret that we cannot change, so there an old executor is kept from starting: the setting that names its node's folder has a new name.

**Test.** `SparkSettingsTest` and `StatusClientTest.aPeerOfTheOlderVersionIsHungUpOn`. An old executor on an operator's Spark was not run.

**Cost.** Both protocols have changed; all nodes are upgraded together anyway.
