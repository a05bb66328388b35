# An old decision on an entity that was revoked and made again bound other mentions

**Found by** an independent test of decisions and ids.

**How it showed.** After a restore, ten `different` were revoked, and made again while the epoch with the revocations was under way. All got a 200, none was obeyed, and each was listed as contradicted by nothing.

**Cause.** The gateway took any repeat of a decision that stood in the newest snapshot. The revocation dropped the bindings, and the next epoch bound anew from a log of changes that did not reach back to the decision's epoch.

**Fix.** A repeat needs an epoch that the log reaches, as a new decision does. Otherwise it gets a 409, which says that the decision stands in the newest snapshot.

**Not built.**

- To refuse only if a revocation waits. Revocations would have to pass through [the admission log](../../admitting-decisions.md), and one that is admitted after the repeat can still be read before it.
- To send the bound mentions with the repeat. They can be millions.
- To keep the bindings of a revoked decision. Erasures, exports and salvages would need a further table.

**Test.** The case, and `EntityDecisionEndpointsTest.aRepeatIsRefusedOnceItCouldNotBindTheSameMentions`.

**Cost.** A harmless repeat gets that 409 too, if its epoch is over 30 days old or from before a restore or a salvage. So no note can be added to such a decision. It can still be revoked.

## A bug of the first fix

**Found by** an independent test of it (`repeat-during-a-base-is-refused`). A decision that was made during a first load could not be repeated a minute later.

**Cause.** The gateway asked whether clients can read the changes since that epoch. A repeat needs only the mentions' log, [which a first load writes](decision-during-a-base-binds-others.md).

**Fix.** `Manifest.canBindMentionsOf` asks for that.

**Cost.** The manifest does not say which version ran a first load, and 0.2.0 wrote no log in one. So for 30 days a decision from such a load can still bind other mentions, if it is made again while its revocation waits. That follows from the code, and was not run.

**Fix of that.** Revocations pass through the admission log by now. If clients cannot read the changes since a decision's epoch, its revocation and a later repeat may not wait together. The repeat gets the 409 that it would get once the revocation is published. A revocation that is admitted after a repeat which outranks it gets a 429. No data of 0.2.0 was run; `DecisionAdmissionTest.aDecisionOfAnUnloggedEpoch...` tests the rule.
