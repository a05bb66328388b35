# A stranger could take over ZooKeeper's sessions

**How it showed.** `stranger-keeps-session`: a peer without the secret resumed 40 sessions, and kept a dead distributor elected.

**Cause.** ZooKeeper resumes a session before the login, and a session's password is a public function of its id.

**Fix.** `ClientPortGuard` gives clients a password that is derived from the secret, and checks it before ZooKeeper sees the request, which would first close the owner's connection.
With the derived certificate a stranger [does not get that far](stranger-ends-voters.md). Without it, one [could still open a session of its own](stranger-opens-session.md).

**Test.** `VoterPortsTest.aSessionIsResumedWithItsOwnPasswordAndNotWithTheOneThatAnybodyCanCompute`.

**Cost.** One HMAC for each connection.
