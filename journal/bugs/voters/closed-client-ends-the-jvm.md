# A ZooKeeper client that was closed while it connected could end the JVM

- **Showed:** to developers, as a JVM of the tests that now and then exited with 255, in BookKeeper's client.
- **Cause:** that client exits after any unchecked exception while it connects. A closed one still opened a session, from files that may be gone. The exception of those runs was not seen, so this is the likely cause and not a proven one.
- **Fix:** a closed client opens no session of ours, and other failures are tried again.
- **Test:** `RenewingZooKeeperTest`.
- **Cost:** none.
