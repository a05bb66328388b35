# `cluster drain --undo` ended with a bare ConnectionLoss

**Found by** the case `drains-at-once`, now and then.

**How it showed.** The command exited with 1 while another drain took a voter away.

**Cause.** By reading: a new client of the log knows a single voter. If that one leaves, the caller has to begin again, and this command did not. Nor did it repeat the calls that begin a drain, and it took a failed read of the members for an empty cluster.

**Fix.** Connecting, beginning and undoing are each repeated for a minute, and then fail with a message that says so.

**Test.** The case `drains-at-once`.
