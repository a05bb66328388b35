# A stranger could open ZooKeeper sessions

**How it showed.** `stranger-opens-session`: with `node-tls=off` or an operator's certificates, anyone got a session, and each cost the voters a write. It was left over from [an earlier fix](stranger-keeps-session.md), whose author listed it.

**Cause.** ZooKeeper opens a session before the login.

**Fix.** The request for a new session has a field for a password, which stock clients fill with zeros. `ClientPortGuard` now demands one from the secret there, and `SessionPasswordSockets` sends it for every client of the JVM, Spark's too.
ZooKeeper's local sessions lost: they need no write, but are state all the same, and change what happens when a client moves to another voter.

**Test.** `VoterPortsTest.aClientWithoutTheSecretGetsNoSession`.

**Cost.** One class in ZooKeeper's own package. A stock client such as `zkCli.sh` cannot connect, even with the login. Without TLS, one who reads the network can copy the password.
