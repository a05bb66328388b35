# Copies waited up to a quarter of an hour to move to a new zone

**How it showed.** When two zones joined one, the warning about copies in one zone stayed for minutes.

**Cause.** The first move could make a bookie responsible for the second which had already found nothing to do. An unfinished blob that named a lost bookie also stopped all moves.

**Fix.** A bookie looks again when it has been sent a copy, and for as long as any of its ledgers is poorly spread, whoever is responsible. Unfinished blobs hold nothing up.

**Test.** `StorageFaultsTest.copiesSpreadOverTwoNewZonesWithoutWaitingForAnAudit`. The bug was a race, so it need not fail every time without the fix.

**Cost.** While copies move, each bookie that has one of them reads its ledgers' metadata every two seconds.
