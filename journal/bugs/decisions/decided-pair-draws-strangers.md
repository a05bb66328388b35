# Strangers joined an entity that a "same" made

**How it showed.** `cases/decisions/decided-pair-draws-strangers`, by a tester of the upgrade. After a refit, 13 to 17 of 20 decided pairs drew in persons with whom they shared no word.

**Cause.** An entity paid for all of its disagreements at the costs of the source that most of its mentions had. A stranger who tipped that majority to a lenient source
was credited with the refund. A decision makes the refund large, since it holds together what disagrees, but any entity of two sources could pay one.

**Fix.** Each value knows its source, and two values differ at the costs of the stricter of their two sources (`CostsBySource`). Other mentions no longer change that price.
The strictest source of the whole entity would have been simpler, but then one filing of a register could not join a noisy list's entity.

**Test.** `SourceClassifierTest.noStrangerGainsByJoiningAnEntityWhoseMentionsDisagree`.

**Cost.** Scores within one source are unchanged. A typo between two sources costs what it does in the stricter. The source takes three spare bits of a value, and up to a byte of a link.

**Accuracy**, with this fix and [that for former names](../accuracy/many-trading-names.md#with-a-former-name-too). Of the 30 sets and variants of `bench/accuracy` that we had, B-cubed F1 changed only on ofac_sanctions, from .863 to .866.
There two false merges of like-named charities became one, so pairwise F1 fell from .556 to .536. The five model cases of "Mended before" hold.
So does `random-histories`, on seeds 1 to 17 with `STEPS=30`, and on 18 to 20 with `NODES=3 STEPS=10`.

The price still depended on which value led: see [the later forms](merge-draws-a-stranger.md).
