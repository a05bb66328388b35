# A long chain of "same" held up the epochs

**How it showed.** `cases/decisions/chain-outgrows-heap`, written by a developer after reading the code. From about 300 wide mentions on, each decision on the chain overflowed a task, and the epoch was halved down to single decisions.

**Causes and fixes.**

- *Each decision took the whole chain out of its entity, which then probed all of its keys.* A long chain now stays in the entity that has most of it. Only mentions that are elsewhere, or whose constraints change, are taken out (`RegroupPlan`).
- *One decision or erasure can move thousands of mentions.* A pass takes out a sixty-fourth of a task's budget in text, and further passes of the same epoch take the rest.
- *Halving does not make an entity's row smaller.* Once a single item has needed more than the budget, the attempt's later passes may hold that much more.
- *A merge of segments held every version of a large row at once.* A cursor now loads a large row only when it is asked for.

**Tests.** Three in `DecisionsTest`, and `EpochBuilderTest.aChainThatIsTooLargeForATask...`.

**Cost.** A further pass for each step: 6 MB of text on a node of 4 GiB. The epoch's last pass is run twice if it turns out to need steps. Each recheck also locates the mentions that its own are "different" from.

## An entity that outgrew the heap took other mentions with it

**How it showed.** The same case, as a known issue. The entity has to fit the heap, and its 1.15 million values do not fit into 128 MiB. Some twenty passes ran out of memory. Then whole shares were quarantined, 2,256 mentions,
among them ordinary ones and those that had fitted, and every later epoch spent minutes on bisecting them.

**Cause.** A chain was the one way in which a row could grow without limit, and bisection cannot find a culprit where any further mention is one too many.

**Fix.** An anchor whose row has passed a 24th of the spare heap (`InferenceSettings.chainBytes`) turns the chain's further mentions away, and the next pass of the same epoch quarantines just those.
No pass fails, and nothing is left pending. What is in the entity stays. A retry with more memory enforces the rest. In the case 878 mentions are quarantined.

**Test.** Removed with this mechanism: [the decision now gives way](revocation-joins-chains-beyond-the-heap.md), and no mention is quarantined.

**Cost.** The limit leaves a margin, so a chain that just fitted before is now cut a little earlier. Each step of turned-away mentions is a pass, which drops the search that was carried over, as any quarantine does.

## Two full chains

**How it showed.** `cases/decisions/two-full-chains`, by a tester of that fix. Joining them ran out of memory, and the epoch was bisected for minutes. Twelve chains did the same without being joined.

**Causes and fixes.**

- *A task held the anchor and the entity that it drew on, both unpacked.* The latter now comes first, and is let go unless the heap has room for both.
- *A step rewrote the anchors of all its chains at the same time.* It now takes only as many as the heap can hold (`RegroupPlan`).
- *The search was given up with no fault,* if the last pass took it up again after the steps, and that called for more. That pass now leaves it to the next epoch.

**Tests.** The case, which alone has a real heap for the first. `EpochBuilderTest.norDoesAStepOfRegrouping` and `aSearchThatAlwaysTakesSteps...`.

**Cost.** More steps. The join is still one epoch of many passes: about half a minute in 128 MiB, on a loaded machine.

## Given up

The decisions on the quarantined mentions are not in force until there is more memory. Enforcing them all was tried: that is the code before this fix, which ran out of memory at 17 times the row.
An exact score needs the entity's distinct values, [paging the row lost](../accuracy/person-stops-growing.md), and a refit can shrink only mentions that share an identifier or a name. Such a decision is [now refused](chain-beyond-the-heap.md).

## The case's 45 seconds

It has twice had no epoch in time, on a loaded machine. Seven further runs all held, so the cause is inferred. The gateway acknowledges some 2,100 decisions in 10 to 20 s, and the epochs fall behind.
In three measured runs they needed 13, 19 and 31 s of CPU after the last one, partly for passes that overflow a task and are halved. Pinned to one core, that took 32 s. So the case fails with less than about two thirds of a core. Epochs never stopped.

## The set-up of `two-full-chains` stalled once

That run left no log. Its chains of 1,100 are close to the gateway's limit, which was 1,122, 1,124 and 1,127 mentions on three seeds. All three set-ups ended within 80 s, after 650 to 1,200 answers of 429.
The stall can be produced with the serial collector, which a JVM picks on one core or with little memory. It reports a smaller heap, so the limit is about 1,057. The service then rightly answers 409, and the set-up sends each such decision again for ten minutes.
So that stall is the case's, and no run showed the product waiting. Whether the first one had the same cause is not known. The case is unchanged.
