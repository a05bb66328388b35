# 92 bytes from a stranger ended a voter

**How it showed.** `stranger-ends-voters`, with and without TLS: each connection announced a message of 16 MiB, and the voter made room for it.

**Cause.** ZooKeeper allocates what is announced before any login. Its login on the ports between voters does the same.

**Fix.** With the derived certificate, all three ports demand it of the caller. In every set-up, `ClientPortGuard` lets a client send 2 KB before its login, within a session's timeout,
and keeps 2,048 such connections at most; `ShortLoginServer` bounds a voter's login.
An operator's certificate is not demanded of callers, since it need not be fit for a client: so existing ones go on working.

**Test.** `VoterPortsTest`.

**Cost.** A TLS handshake with a voter has one more signature (not measured). Voters use ZooKeeper's Netty server also without TLS. Two more patches reach into private fields.
