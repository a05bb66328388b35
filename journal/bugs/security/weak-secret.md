# A weak secret could be guessed offline, at one HMAC a guess

**How it showed.** Anybody can fetch a node's certificate, which follows from the secret. Any 16 characters were accepted.

**Cause.** The secret was used as a key without stretching.

**Fix.** A secret that is not at least 32 characters of hex or Base64 goes through 600,000 rounds of PBKDF2 first, and the node warns. Existing clusters have to start, so only a founding refuses it (`LocalClusterFolderTest`). `serve` still takes any `COREF_TOKEN`.
The admin token stays as it was, so the holder of a shared token can still guess quickly. A very poor secret is still found; only a random one is safe.

**Test.** `ClusterSecretTest`.

**Cost.** With such a secret, each process of a node starts a second or two later.
