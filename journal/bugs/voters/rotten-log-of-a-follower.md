# One flipped bit in a follower's log stopped the cluster at its next election

**Cause.** ZooKeeper rereads its log at each change of leader. On an error it tried again for ever, while the voter went on naming its old leader.

**Fix.** Once a voter has started, any failure to reread its files ends it. Its next start sets them aside, as for any files that cannot be loaded.

**Test.** `aFollowerThatCannotRereadItsLogEnds`.

**Cost.** With three voters, that election waits until the old leader is back, since one sound voter is no quorum.
