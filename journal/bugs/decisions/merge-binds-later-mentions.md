# After a restore, a decision on entities bound the wrong mentions

**Found by** the case `random-histories`, once it made decisions on entities, and an independent test of restores.

**How it showed.** A merge of 20 mentions bound 25, and another was listed as held while some of its mentions were elsewhere.

**Cause.** The log of changed mentions was read up to the stages' own count of epochs. A restore begins that anew, so the decision's epoch seemed to lie in the future, and it bound what the entities had when it was read.

**Fix.** `EarlierEntities` reads the log to its end.

**Test.** `merge-after-a-restore-binds-others`, `EntityDecisionEndpointsTest.afterARestoreItStillBindsNoMentionThatCameLater`.

**Cost.** None. A decision that was bound wrongly stays so until it is revoked.
