# A chain grew past its limit of 10,000 decisions

**Found by** an independent stress test.

**How it showed.** All of 16,000 decisions on one chain got a 200. With 30,000, an epoch took 510 s.

**Cause.** The limit was judged by the newest snapshot alone.

**Fix.** `ChainLimit` adds the decisions that the gateway has admitted and the snapshot lacks. Those that wait at other gateways [came later](chain-outruns-its-limit-at-three-nodes.md).

**Test.** `chain-outruns-its-limit`, `DecisionAdmissionTest`.

**Cost.** The first decision after each epoch asks for the chains of all that wait. The query between nodes has changed.
