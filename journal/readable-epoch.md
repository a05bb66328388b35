# An epoch that one can read

**Problem.** Three hundred fixes had gone in as conditions on the main path. `EpochResolver.runEpoch` had 185 lines and 19 booleans.
`EpochLoop.advance` decided on salvage, upgrade, restore, purge, quarantine, refit and idle search in 86 lines. What kind of pass was wanted
travelled in four wrappers of `MentionInput`, most of which dropped the flags of the one inside, and in mutable fields of the `ModelStore`.
Splitting, backup and a faster load would each have added their conditions.

## What was done

| before | after |
| --- | --- |
| the loop knew each kind of maintenance | `MaintenanceTask`, with `status`, `isDue` and `step`; `Maintenance` has their order |
| wrappers of `MentionInput`; `ModelStore` told the free disk and the salt of ids | `PassSpec` and `PassKind`; the salt is in `InferenceSettings` |
| one method for a pass | `runEpoch` lists its steps. `Admission` is the first, and `PassState` is what they share |
| `RefitController`, 629 lines with six mutable fields | `RefitPolicy` (pure, two tables), `RefitRunner`, `BackgroundFit`, `ModelAmender` |
| `EpochPointer` stored everything | `DistributorProgress`, `OperatorRequests` and `TicketCounter` |

**Check.** `coref resolve` wrote the same bytes before and after, on 100,000 generated mentions of the profiles `ordinary`, `skewed` and `mixed` (seed 5).
That covers no recovery pass and no refit in slices. For those the evidence is the modules' tests, whose assertions did not change.

## Options that lost

- **A step that returns the base,** as in `base = task.step(published); publish(build(base))`. That was the first sketch. But a salvage has to check
  *after* the build that no copy has returned, and a purge has to hear of the build's failure. That took three more hooks. A step that is handed
  the builder, and returns the built epoch, needs none of them.
- **Upgrade and restore as two tasks.** A salvage of an empty service also asks whether a restore is staged, so that question stayed in `SnapshotRebuilder`, and one task serves both.
- **The salt of ids as a field of `RoundContext`.** Its short constructor would have defaulted it to zero, and a forgotten salt reuses ids after a salvage.
- **Deleting the passes by name.** They looked like dead code of the old bulk load, since no gateway partitions its entries any more. They are not:
  any cut of four passes or more takes them, and its fit then sees the whole load. They stayed, as `PassKind.ByName`.
- **One `commitDurably` for every write.** Most writers of znodes already go through `ThreeDisks.commit`. Three more now use `LedgerClient.confirmDurable`.
  The audit trail and the staged epoch compare transaction numbers and not values, and were left as they are.

One behaviour did change. If a rebuild fails while a purge is also due, that failure no longer counts towards the purge's back-off.
