# Reconciliation allows for lookalikes that the service has never seen

**The problem.** OpenRefine accepts a `match` without asking, and we gave one from 99% on. With strangers among the
queries, 2 to 3% of those were wrong.

**Method.** 100,000 generated mentions in `coref serve`, seeds 1 and 2, without a fifth of the entities. We asked for 3,000 held-back
filings of known entities and 1,000 of absent ones: by name alone, with one attribute drawn at random, and with all. The rules were
applied to the recorded `features` of one run for each seed. Each cell is wrong matches of all matches, for the two seeds.

| rule | name alone | one attribute | all attributes |
| --- | --- | --- | --- |
| the model's 99% | 54 of 1,557; 34 of 1,503 | 61 of 2,031; 41 of 2,032 | 51 of 2,743; 40 of 2,752 |
| and the attributes add over 2 nats | none | 28 of 1,221; 17 of 1,249 | 47 of 2,661; 36 of 2,654 |
| and they add over 7 nats | none | 13 of 718; 10 of 721 | 37 of 2,319; 23 of 2,322 |
| over 2 nats, and a gain of over 10 | none | 20 of 878; 10 of 903 | 35 of 2,386; 25 of 2,391 |
| **99%, with a lookalike at odds of 0.03** | none | 0 of 190; 0 of 184 | 1 of 1,344; 0 of 1,328 |

**The wrong guess** was that any agreeing attribute would do. It mends the first column only. Most wrong matches were a father and a son,
or two companies of one name, at one address. More shared details do not tell those apart: without an agreeing birth date or
identifier, 4 of 229 and 10 of 237 were wrong even where shared details gave over 15 nats.

**What we chose.** Beside each candidate stands an unseen lookalike, who explains all of the evidence but the birth date and the identifier.
Its odds, 0.03, are the rate of errors without those two (50 of 1,399, and 40 of 1,424). So there is still one threshold, and the `score`
is corrected along with the `match`. A separate condition on `match` would have left scores of 99.99 that are right 97 times in 100. Odds of 0.02 give the same matches but one.

**The cost.** Half of the automatic matches with all attributes, and all by name alone, are now left to the user. They still come first, with
a score of up to 97. The odds come from our generator's households, and were not measured on real registers. An agreeing
e-mail address does not count as personal, since the model adds it to the shared details.
