# `--until-end` stopped at an open transaction

**Found by** an independent test of the connectors.

**How it showed.** It exited with 0 without 500 acknowledged records that lay behind another producer's transaction.

**Cause.** Under `read_committed` a consumer's end is the last stable offset.

**Fix.** The ends come from the admin client. If only open transactions keep the group from them once the timeout has passed, the command exits with 1.

**Test.** `kafka-open-transaction-ends-early`.
