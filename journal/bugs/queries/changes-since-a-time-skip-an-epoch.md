# Changes since a time can skip an epoch

**Found by** an independent test of the clients and queries.

**How it showed.** Epochs were dated up to 85 ms before they could be read, and once 9 s on a cluster under faults.

**Cause.** A manifest gets its time before it is stored and published.

**Fix.** None yet. It needs a time that is recorded after the publish.

**Test.** `changes-since-a-time-skip-an-epoch`, which is expected to fail.
