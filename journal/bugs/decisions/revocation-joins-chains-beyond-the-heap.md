# A revocation or a revision got mentions quarantined

**Found by** the author of [the limit on a chain's size](chain-beyond-the-heap.md).

**How it showed.** With a heap of 128 MiB, a `different` between two chains of 750 wide mentions was revoked. Hundreds of sound mentions were quarantined, so no search found them.

**Cause.** The solver put every `same` in force without looking at sizes. Only the worker that held the chain saw that it was full, and all that it could do then was to turn single mentions away.

**Fix.** `ChainCapacity` adds up the rows before anything moves. It takes the links that are in force, and then the others, the oldest first.
One that does not fit gives way, and is listed as contradicted, as a merge of entities is. In the case that is one decision, and both chains stay whole. Turning mentions away is removed.

A sum counts shared values many times, so a batch is judged again until no verdict changes. A `same` that has given way is tried again, with its whole chain, whenever it is repeated or the chain changes.

**Test.** The case, and three tests in `EpochBuilderTest`: `aChainThatIsTooLargeForTheHeap...`, `soDoesOneThatRevisionsMakeTooLarge` and `aChainThatFitsOnlySinceItsValuesAreAlike...`.
`merge-with-quarantined-is-held` relied on this bug, and now restores its quarantined mention from an export.

**Cost.** One more exchange for each batch of decisions on two mentions, to learn the sizes. After adding memory, one decision of each chain has to be repeated; `coref quarantine --retry` did it for all.

**What cannot be done.** To obey such a decision: [an entity has to fit the heap](chain-outgrows-heap.md#given-up).

## Two bugs of the first fix

**Found by** an independent test of it.

- *A refit put some 90 decisions out of force* (`refit-breaks-a-chain-beside-a-full-one`). A link came first if its mentions shared an entity, but a refit takes chains apart. So age alone decided, and the old link between the chains won. The stored verdict is now asked.
- *A `same` that had given way still overruled newer ones* (`same-gives-way-to-one-that-gave-way`). It was taken out after the solver had run. The solver now runs again without it.

**Test.** Those cases, and `EpochBuilderTest.aSameThatHasGivenWayToTheHeapDisplacesNoOther`.

**Cost.** A batch with a full chain is solved at least twice. Verdicts now depend on earlier ones, so a pass judges again 64 times at most.
