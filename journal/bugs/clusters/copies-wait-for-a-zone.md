# Copies waited up to a quarter of an hour to move to a new zone

**How it showed.** When two zones joined one, the warning about copies in one zone stayed for minutes.

**Cause.** The first move could make a bookie responsible for the second which had already found nothing to do. An unfinished blob that named a lost bookie also stopped all moves.

**Fix.** A bookie looks again when it has been sent a copy, and for as long as any of its ledgers is poorly spread, whoever is responsible. Unfinished blobs hold nothing up.

**Test.** `StorageFaultsTest.copiesSpreadOverTwoNewZonesWithoutWaitingForAnAudit`. The bug was a race, so it need not fail every time without the fix.

**Cost.** While copies move, each bookie that has one of them reads its ledgers' metadata every two seconds.

## When the zone had never left

**How it showed.** Found by reading the code. Writers avoid a slow bookie for a while, though it stays registered. What they wrote meanwhile missed its zone until the next audit, and the status warned for that long.
And one bookie that lost its registration more often than every `--lost-after` stopped all moves in the cluster.

**Cause.** A bookie looked at its ledgers only when the zones had changed, and only once the same bookies had been writable for `--lost-after`.

**Fix.** Every ten seconds it looks at those of its ledgers that it has not yet seen closed and well spread. Only a bookie that is new, or was away for `--lost-after`, begins the wait anew (`Arrivals`).

**Test.** `StorageFaultsTest.whatMissesAZoneThatIsUpIsSpreadWithoutWaitingForAnAudit` and the one after it, `ArrivalsTest`.

**Cost.** In a cluster with zones, each bookie reads a ledger's metadata once after it is closed, and every ten seconds until then.
