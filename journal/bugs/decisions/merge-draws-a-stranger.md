# A stranger was still credited with the refund of a conflict

**Found by** a run of `cases/decisions/decided-pair-draws-strangers` with `SEED=33`, and by an independent test of the decisions (`cases/decisions/merge-draws-a-stranger`).

**How it showed.** A `same` held two unlike persons together, and a third joined them with confidence 0.95 or more. The name's term was +14,118 in the first case, and +31,043 in the second.

**Causes.** In three ways, a newcomer lowered what the entity paid for its conflict.

1. *A lookalike from a mild source.* "Becido Nagukiji" counts as a far misspelling of "Bihudo Negogoke". That earns 3,300, less than the prior of 7,296.
   But the pair's other name then conflicted with the newcomer's at the mild price of 9,158, and no longer at the strict one of 19,976.
2. *A stranger who becomes the true value.* Under a strict true value, every other name paid the strict price. A mild stranger who led, by a tie or by count, lowered them all.
3. *A bridge.* A given name within two typos, or an initial, made any other family name a renaming. Two renamings cost 3,320 where the conflict cost 34,363.
   Likewise 1983-04-19 is two typos from both 1988-04-12 and 1943-05-19 (`SEED=3 PAIRS=150`).

**Fixes.**

1. `StrictFormCost` keeps a conflict at the price of the strictest form on each side, for as many mentions as that form has.
2. A top value pays as against the mildest that ranks above it. The sum is that of the values' own prices less the lowest, in any order (`CostsBySource`).
3. Two typos and another family name are a conflict (`NameAlignment`). No value is a renaming of, or for a person two typos from, one that lies between it and a value with which it conflicts (`ValueCountsDelta.isBridge`).

The score is still a function of the set of mentions. `Model.FORMAT` is 35.

**Tests.** Each failed before. `SourceClassifierTest` has two seeded properties: `aNameEarnsNothingFromNamesWithWhichItHasNothingInCommon` and `aLookalikeEarnsNothingFromAConflictInTheEntity`.
`SingleValuedFactorTest.aNameBetweenTwoThatConflictEarnsNoRefund` has the bridges.

**What failed.**

- The first guess was that the newcomer shared nothing. To the model it was a misspelling, so a property about strangers alone would have missed it.
- Restoring the price only for forms of the true value: the property found a lookalike of a rival that earned 19,293 for 6,478.
- Barring bridges of two typos for companies too: B-cubed F1 on patstat_companies fell from .898 to .895.
- Breaking ties by source was dropped untried, since a stranger with two mentions needs no tie.

**What remains.** A mild source's mention with *exactly* a strict member's name still lowers the price. Let A (strict) and C (mild) have one name, and B (mild) another.
Under any score of sets, what C gains by joining AB exceeds what A gains by joining CB, by the difference of the two prices. So either C gets a refund, or a register's filing pays
to join its own entity in a noisy list. We chose the refund for equal names, and the payment for all others.
A value one typo from one side of a conflict can still bridge it, and for a company two. Barring the first was not tried.

**Cost.** A strict filing in another spelling pays that difference. In a strict entity, only the commonest mild conflict pays the strict price, and none that is too rare to be a top value.

On the 25 labelled sets and variants of `bench/accuracy`, no B-cubed F1 fell by more than .001, and no pairwise F1 by more than .002, but for ofac_sanctions: there B-cubed rose from .864 to .866, and pairwise fell from .573 to .541.
Its search ends in one of two states, with a pairwise F1 of about .56 or .535 on the whole set. On six seeds the old code reached the lower twice, and the new code, without the bar on bridges of two typos, four times.
