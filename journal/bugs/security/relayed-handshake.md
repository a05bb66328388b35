# Without TLS, a stranger could pass a handshake on and make its own calls

**How it showed.** `relayed-handshake`: it listened on a stopped node's port, relayed a caller's proof to a live shard server, and was answered.

**Cause.** The proof said nothing of whom it was meant for.

**Fix.** Without TLS, both proofs name the host and port that were called. Frames have no MAC: whoever can divert or change the traffic of two live nodes is what TLS is for.

**Test.** `RpcClientTest.withoutTlsAHandshakeCannotBePassedOnToAnotherServer`.

**Cost.** With `node-tls=off`, `--seeds` has to spell each host as that node's `--host` does.
