# No epoch was published during a bulk load

**How it showed.** With `--set bulk-load=on`, `cases/bulk-load-holds-epochs` waited 33 s for an epoch, in a load of 50 s. On 32 nodes the gap was 16 minutes.
Such a load also reserved 2 KiB of disk for a mention, so it could acknowledge more than it had room for.

**Cause.** Gateways acknowledged up to 30 epochs' worth at once. All that is acknowledged at epoch E has to be in E+2, so none of the passes could be published.

**Fix.** The setting is removed, with the gateways' larger backlog and smaller reserve. `cluster up` refuses it. A node warns of it and goes on, so that a cluster that left it on can be upgraded.
The distributor still takes a large cut in passes by name, since the log of an earlier version may hold such a load. `3a1c9726` is the last release with all of the code.

**Test.** `NodeOptionsTest`, and `CutDebouncerTest.aFullCutIsTakenAtOnceHoweverFastTheFeeds`.

**Cost.** [As measured when it was added](../../bulk-load.md#what-it-gains), and not again: 9 million mentions on three nodes settle in 1,237 s and not 710, and 96 million on 32 nodes in 53 minutes and not 22.

**The upgrade.** Three nodes of `3a1c9726` acknowledged a bulk load of 1.5 million mentions, and were killed before its epoch. Started with this version, they published all of them in one epoch.
