# A long chain of "same" held up the epochs

**How it showed.** `cases/chain-outgrows-heap`, written by a developer after reading the code. From about 300 wide mentions on, each decision on the chain overflowed a task, and the epoch was halved down to single decisions.

**Causes and fixes.**

- *Each decision took the whole chain out of its entity, which then probed all of its keys.* A long chain now stays in the entity that has most of it. Only mentions that are elsewhere, or whose constraints change, are taken out (`RegroupPlan`).
- *One decision or erasure can move thousands of mentions.* A pass takes out a sixty-fourth of a task's budget in text, and further passes of the same epoch take the rest.
- *Halving does not make an entity's row smaller.* Once a single item has needed more than the budget, the attempt's later passes may hold that much more.
- *A merge of segments held every version of a large row at once.* A cursor now loads a large row only when it is asked for.

**Tests.** Three in `DecisionsTest`, and `EpochBuilderTest.aChainThatIsTooLargeForATask...`.

**Cost.** A further pass for each step: 6 MB of text on a node of 4 GiB. The epoch's last pass is run twice if it turns out to need steps. Each recheck also locates the mentions that its own are "different" from.

**Still open.** The entity itself has to fit the heap: about four times its distinct values, unpacked. The case's 1.15 million values do not fit into 128 MiB; about half of them do. The passes then run out of memory,
and the quarantine ends that after a minute or so. Refusing to enforce such a decision would break a promise in silence, and a gateway cannot refuse a burst in time.
