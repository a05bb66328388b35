# `settled` was said while probes were carried over, and a refit was given up without a word

**How it showed.** One unrelated mention after a settled day of 3,000 moved nine old mentions. And a refit that had got a 202 could end with only a line in the log.

**Cause.** The entities that an epoch's last round changed were to probe in the next epoch, but were not counted as unsettled. Nor were a few mentions that were marked for expansion.

**Fix.** Rounds go on while few entities have yet to probe. If many have, or mentions are marked, the snapshot is not settled, and another epoch follows.
Snapshots, the status and `coref status` show `refit_given_up`, with the reason, until another refit has made up for it.

**Tests.** `MentionAttacherTest.aSettledDayLeavesTheNextEpochNothingToProbe`, which replaces the test that a settled day leaves probes, `QuarantineTest.aRefitThatOverflowsIsGivenUpWithoutHalvingTheCutDownToOneMention`.

**Cost.** Most epochs run one or two more small rounds (20 stages for 14, in that test), and a large day is followed by one more epoch before it is settled.

## The exceptions

Found by reading the code. A snapshot was settled with marks left, which the next mentions then acted on: those of an epoch without mentions, of the idle search, and of a merge whose last step had moved nothing.
The first could renew itself: an entity of 12,000 filings was expanded in every epoch. So whatever else that left to do, as over 256 entities that had yet to probe, kept the service from settling.

**Fix.** Any mark makes a snapshot unsettled, and the marks end: at most three epochs make any for expansion until new evidence comes, the idle search makes none, and [a step always moves something](../accuracy/merge-in-steps.md).
Two rounds that gain nothing end the search, and leave no probes.

**Test.** `SubEntityExpanderTest.anEntityThatComesTogetherAgainAfterEachExpansionSettlesWithNoWorkLeft`.

**Cost.** Up to two more epochs until a day is settled. The idle search no longer begins an expansion or a merge in steps. One more number in the manifest.
