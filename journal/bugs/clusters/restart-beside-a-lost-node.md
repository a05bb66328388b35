# `cluster restart` went ahead beside a lost node

**Found by** an independent test of the operator's tools. With one of four nodes dead for longer than `--lost-after`, it restarted the other three, and ingest stopped at each step.

**Cause.** It judged the members only, and a lost node is none.

**Fix.** It judges the nodes that the status lists. **Test.** The case `restart-beside-a-lost-node`. **Cost.** A node that is gone for good has to be drained first.
