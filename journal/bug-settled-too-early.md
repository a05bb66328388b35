# `settled` was said while probes were carried over, and a refit was given up without a word

**How it showed.** One unrelated mention after a settled day of 3,000 moved nine old mentions. And a refit that had got a 202 could end with only a line in the log.

**Cause.** The entities that an epoch's last round changed were to probe in the next epoch, but were not counted as unsettled. Nor were a few mentions that were marked for expansion.

**Fix.** Rounds go on while few entities have yet to probe. If many have, or mentions are marked, the snapshot is not settled, and another epoch follows.
Snapshots, the status and `coref status` show `refit_given_up`, with the reason, until another refit begins.

**Tests.** `MentionAttacherTest.aSettledDayLeavesTheNextEpochNothingToProbe`, which replaces the test that a settled day leaves probes, `QuarantineTest.aRefitThatOverflowsIsGivenUpWithoutHalvingTheCutDownToOneMention`.

**Cost.** Most epochs run one or two more small rounds (20 stages for 14, in that test), and a large day is followed by one more epoch before it is settled.
Marks for expansion that an epoch without mentions makes still wait for the next mentions, since they could otherwise keep the service busy for ever.
