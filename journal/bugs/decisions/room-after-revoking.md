# A decision got a 200, and was then revoked for the limit of 10,000

**How it showed.** The service revoked the 10,001st decision of a chain, and also one for which revocations of the same epoch had made room.

**Cause.** The epoch enforced the limit, after the request was acknowledged.

**Fix.** An epoch refuses nothing. It notes the size of each chain that it judges, and the gateway answers 409 to a new decision on a chain that is over the limit in the newest snapshot.

**Tests.** `AnalystEndpointsTest.aChainThatIsOverItsLimitKeepsWhatWasAcknowledgedAndRefusesMore`, and `DecisionsTest.everyDecisionStandsHoweverLongItsChainAndHoweverManyComeAtOnce`, which replaces the test of the revocation.

**Cost.** Two more reads for each request, and a row for each decided mention. A chain can pass the limit by what is acknowledged during an epoch or two, and then takes longer to judge.
