# One flipped bit in a voter's log made it lead with a tree of the past

**How it showed.** For three seconds, until the others outvoted it. Servers served an older epoch, and bookies deleted the newest.

**Cause.** ZooKeeper took a wrong length for the end of a file, and went on with the next, which began a term. [The same gap](rotten-voter-snapshot.md) as after a damaged snapshot.

**Fix.** As there: such a tree takes no part in an election. A follower whose tree differs from its leader's fails every read until it is ended. And no node serves an epoch below one that it has known.

**Test.** `aVoterWithAGapBeforeATermNeverLeads`.

**Cost.** The election waits for that voter's restart, some seconds.
