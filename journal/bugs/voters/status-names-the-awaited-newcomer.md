# The status did not name the newcomer that the voters waited for

**Found by** an independent test of the voters.

**How it showed.** A node died while it joined the voters, and all voters restarted. They waited for it, as they should, but neither `/readyz` nor the status named it.

**Cause.** [The voters' rule](node-dies-while-a-voter-joins.md) had come to include newcomers, and the explanation of an outage had not.

**Fix.** `ClusterStorage.outage` also names a silent newcomer, unless it is declared lost.

**Test.** The case `status-names-the-awaited-newcomer`.

**Cost.** None.
