# Review of the tests that were changed for 0.5.0

A tester who wrote none of the changes read every existing test that differs from 0.4.0 (`e3f03a7f7`): the Java tests, `tests/cases`, `tests/acceptance` and `tests/checker`. It ends at `89e4a89d8`. The question for each was whether it is as strict as before, or else whether the old one was wrong. The review is by reading, except where it says that something was run.

No fault test has had its limits, timing or seed eased, and none was disabled or left CI because it failed. Eight changes ask for less than before, or cover less.

## Weaker

| test | what it no longer asks | what would make it strict again |
| --- | --- | --- |
| `SalvageTest.anErasureOutlastsItsSegmentAndTheAuditTrailTogether`, now `anErasureOfWhichNoProofIsLeftKeepsItsMentionOutAndIsListed` | An erased mention answers 404 after the loss of its segment and of the trail, not 410. The old test was wrong to demand an erasure without proof, since the same inference erased withdrawn mentions for good. But 410 also meant that a resend stores nothing, and that the bytes go with the next purge. Now the body is kept, and a later command or a higher revision serves it again. The test resends only after it has repeated the erasure, so it shows none of this | Resend before the erasure is repeated: demand 404 after a plain retry, and pin what a new command does. Demand that the search of unserved bodies lists the body, and that a purge removes it once the erasure is repeated |
| `EntitySearchTest.findsANameWithAnyOneTypoOnAFewShards` | At most 24 shards of 64, where it was 9. Apart from sounds, 12 where it was 8, and pairs of ends are now left out of that count too. The old limits were right for the old index. This is a recorded cost of finding more names | The journal measures "about 20". Set both limits to the highest values that the test sees, and give the pairs of ends a limit of their own |
| `EntitySearchTest.aFullPageOfSimilarNamesLeavesTheWorseListsUnread` | Under 40 requests, where it was 32. Nothing shows that 40 still tells a search that stops early from one that reads every list | Count the requests of a search that has to read them all, and demand clearly fewer |
| `work-counts.txt` | Its baseline was written again, and is higher. A load allocates 15% more for each mention, writes 12% more, and sends and reads 9% more. A day allocates 8% more, sends 6% more and reads 5% more. The commit names the changes, but not what each costs, so an unintended rise would now pass | Record these figures as a cost of the release, with each change's share |
| The checker's fault `automatic-switch` (deleted), with `DerivedCopiesTest.aBaseCountsWithTheMentionsThatAreStillToCome` and `ReplicaScenariosTest.derivedTablesLoseTheirThirdCopy...` | The switch by density is gone, so the three were rightly removed. But the number of copies still changes by itself, when the third is lent to a rebuild, a refit or a purge, and no fault of the checker is aimed at that moment. Its new tests are `ThirdCopyLoanTest` and the case `third-copy-makes-room-for-a-purge`. P90 and P227 now name this exception in place of the old one | Bring the fault back for the loan: lose a disk as it begins, and then all power. A dead line `needs = ("five nodes", ...)` is left in `catalogue.py` |
| The case `salvage-renumbers-a-filing`, and `PartyNumberingTest.aReplayNumbersAsTheEpochsAroundAnErasureDid` and `anOlderRevisionDoesNotStoreAnErasedPartyAgain` | Their input changed: the last line now also names the erased party. That was needed to keep their point, since the newcomers would otherwise be withheld, and the case also gained a check. But the old history, in which they are withheld, no longer goes through a real salvage. It was run for this review with the old input, and holds | Run the case with both lines |
| `QueuedExpansionsTest.withinTwoMinutes...`, now `withinHalfAMinuteAndWholly...` | It is stricter on the delay. But the old one also bounded the share of the queue that one epoch takes under a feed (600 to 1,150). The new rule takes all of it, so this test no longer bounds how long the feed's mentions wait for it | Add a test with a queue many times a pass's size, which bounds that wait or that epoch's work |
| `RecordRepairTest` | Its shared `NO_ERASURES` now says that not all entities survive, so the old tests take another branch. That fits what they model, and a new test pins the other branch. No test has a quarantined mention on that branch now | Run `aQuarantinedMentionThatIsNoLongerAloneIsMarkedToLeave` for both values |

Five have since been made strict as this table asks: the test of `SalvageTest`, both of `EntitySearchTest`, the case `salvage-renumbers-a-filing` and `RecordRepairTest`. The first sees the purge only by the count of pending erasures. The shares of `work-counts.txt`, the checker's fault for the loan, and the bound on a large queue are still missing.

## Changed with the rule, and as strict

| test | verdict |
| --- | --- |
| `PartyNumberingTest`: `anErasureOfAnEarlierVersion...`, `anErasedPartyStaysErasedWhenItsNameIsCorrected`, `aNewPartyInThePlaceOfAnErasedOne...` | They pinned guesses at an erased party, which lost newcomers and served the erased. They now pin exactly who is served and which places are reported. Note that an innocent newcomer is now withheld where it was served |
| `PartyNumberingTest.anErasedPartyIsToldFromItsNamesakes` | The old one was wrong: it compared only the numbers, and passed with the erased party served. Its successors read the bodies, and keep the namesakes who differ only in their birth dates |
| `PartyNumberingTest.soIsSuchALineThatComesInPieces` | Reversed, from two conflicts to none, because a piece is no longer taken for a line. It still demands that all three parties are served |
| `AdmitMentionsStageTest`, two assertions | "No counter" became "every counter is 0". Nothing may be added, revised or listed, as before |
| `ResignationPolicyTest` | Two examples became every history of four failures, with the same limits. The check of a stall no longer depends on the policy's state, so its lost set-up tested nothing more |
| `StallingDistributorTest` | It passes a time in place of a flag. The assertions are the same |
| `UpgradeTest.anOldFolderKeepsItsUsersTokensAndTrail` | The right `export` is expected to be added only for folders from before it existed. Nothing changes for the old fixtures |
| `RestoreTest` | Four exact counts rise by one, for the withdrawal's new entry. The restored entries are still compared with the exported ones |
| `UsersTest` | One more branch, which demands a 403 from a route that needs two rights |
| `RuleVersionTest`, `SearchNameTest` | A checksum and a hash moved. The first covers a new class that admission does not call, and the second came with a new format of the index |
| `EpochDigestTest` | Its digests were written again, since the model, the index and a refit's epochs changed on purpose. They are as exact as before, but cannot show that nothing else changed with them |
| `test_name_types.py` | Six parts for five, still exact, and with a new test of where they divide. A very long document that 0.4.0 extracted is thus divided elsewhere when it is extracted again |
| The case `erased-party-returns-in-a-correction` | It demanded exit 0, and now demands exit 1 with exactly two named conflicts. The checks of the exports are the same |
| The case `random-histories` | The new options are off by default and then draw the same numbers. The feature `name_score` is no term of the gain, so it is left out of the sum, and has to be there and lie between 0 and 100. The features `matched_*` are left out too, and this case does not check them. It now also follows entities that began later. On a cluster it now also waits for other gateways' mentions before it judges |

## Stricter

- `corrected-filing-shifts-its-mentions` passed on any failing command, which was wrong. It now judges its facts in any case.
- `placeholder-across-a-restore` judges all ten identifiers, not the best eight.
- `UnsupportedFiltersTest` has five loose dates always refused.
- `LateEvidenceTest`, `NamelessMentionsTest`, `BackupUpgradeTest`, `backup-of-each-release`, the fixtures' scripts and the random replay of `PartyNumberingTest` have more inputs.
- `renamed-erased-party-returns` and `stalled-replacement-adds-a-row` were expected to fail, and now have to hold.
- P161 has lost its exception.

## Only names, signatures or places

`MainJobTest`, `ClusterStorageTest`, `UnauthenticatedClient` and the checker's `unauthenticated.py` follow the protocol's new versions, and agree with the code. `ZoneWarningsTest`, `LogForwarderTest`, `SimulatedNode`, `GatewayFixture`, `EpochLoopTest`, `PassPlannerTest`, `MentionScorerTest`, `SnapshotReaderTest`, `CommonValuesAtSizeTest`, `harness.py`, `releases.py` and `scaled-down.patch` follow signatures. `DeadlockCheckTest`, `PastVerdictsTest`, `DetectCommonValuesStageTest` and `aLongListOfAddressesDoesNotDisplaceARowsPhoneNumber` moved with their assertions. The other changed files only gained tests.

## The changes that came with the work on speed

A second reader, who wrote none of them, read every existing test that was changed or removed between `c8126c1ce` and `13aa054be`. Nothing was run. No fault test has had its limits, timing or seed eased. These cover less than before:

| test | what it no longer asks | what would make it strict again |
| --- | --- | --- |
| The checker's `depose-distributor-in-last-stage`, which is unchanged | It strikes at an epoch's first new files. A day now stores some during the index's stages (`EarlySegments`), so the fault can come before the last stage | Keep that moment, and add one that waits for the last stage itself |
| The checker's `starved-tasks-mid-day` | A line of lending proved that a task had been starved. Now it only demands progress, and would pass if the fault had no effect | Demand that the node is named as slow, or that a stage took longer on it |
| `StragglersTest.aTaskThatIsStarvedIsOvertakenByABorrowerButAHeavyOneIsLeftAlone` (removed) | Its second half also showed that a long task which gets its CPU runs to its end. That rule stays, in `StragglerWatch`. `NodeSpeedsTest` pins it only between stages | Bring that half back, and demand that no node leaves |
| `GatewayFixture` | Its log threw if a gateway listed or sealed streams. A replacement has to, but now any request may | Allow it only in the tests of replacements |

The first and the third have since been mended as the last column says.

The other removed tests pinned only what went with them: lending in `StragglersTest`, `ResidentShardTest`, `ResidentSimulationTest` and `halt-between-pieces`, and `SharedResponsesTest`. What they touched besides is still pinned by `ResidentFaultsTest`, `theEndOfTheAttemptInterruptsItsTaskAndNoLaterOne` and `ResponseCacheTest`.

These changed with a rule, and are as strict:

- The case `withdrawn-mentions-wait` drew its ticket before it sent the mention to be withdrawn, and so demanded the opposite of `late-withdrawal-takes-a-first-body`. The old order was wrong. The mention still waits in the log when the withdrawal comes.
- `InputOptionsTest` pinned that packed NDJSON is a table unasked, which was the bug. Both inputs now demand the same mention with the option.
- `promises-of-a-cluster` allows the port +7, which is documented, and `UnauthenticatedClient` tries it. The checker's call of `BORROW` became one of `RECALL`.
- The checker's `*-mid-day` faults still count from a day's whole cut. None of them strikes while a day is read in parts, which only `SlowDayTest` tries.
- The digests of `EpochDigestTest` were written again, and so cannot show that nothing else changed. Two new runs demand the same digests with the cache half full and full. No figure of `work-counts.txt` rose by 1%.

Stricter are `AllHistoriesTest`, `LateWithdrawalTest`, `EntitySearchTest`, `SalvageTest`, `RecordRepairTest`, `RollingRestartTest`, `IngestEndpointTest`, and the cases `waiting-nodes-flood-a-slow-voter`, `power-loss-during-a-voters-snapshot`, `dead-draining-node-vanishes`, `salvage-renumbers-a-filing` and `python-update-forgets-owners`. Every changed line of `ci.txt` now demands that its case holds. The other files only follow signatures, or gained tests or inputs.
