# Mentions and the audit trail were readable by every local account

**How it showed.** `data-readable-by-all`: under the usual umask, the folders of `serve` and of a node were 0755, and their files 0644.

**Cause.** Only secrets were given a mode.

**Fix.** Every folder that holds data is 0700, and is made so at each start, which mends older ones. A node also sets its umask. The folder given by `--dir` keeps its mode, since others may need it.
An export is its owner's alone too.

**Test.** `LocalPrivacyTest`, and `ClusterStorageTest.noOtherAccountCanEnterANodesFolders`.

**Cost.** A backup job or a collector of logs has to run under the service's account.
