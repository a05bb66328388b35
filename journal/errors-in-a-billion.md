# What the model gets wrong in a billion mentions

**The problem.** In a vast corpus the model loses four times as much recall as the search. We wanted a third of that back, at the same precision. **We did not get it, and changed nothing.**

All figures are from one run each on `bench/vast/run FOLDER 1000000000 1000`: 1.4 million mentions, as crowded as a billion, resolved in one epoch.

## Where it goes

`bench/vast/Errors.java` sets each piece of a true entity against the largest, and each stranger in an entity against its main part.

| of the .053 of recall | people | companies |
| --- | --- | --- |
| joining would gain: the search's loss, or a rival fits better | .011 | .003 |
| it would lose, and the names conflict | .006 | .011 |
| it would lose under 4 nats, and little but the name is shared | .009 | .001 |
| it would lose more, and little but the name is shared | .008 | .000 |
| all else | .004 | .000 |

We read eight of the companies whose names conflict. Seven had been renamed, and most had moved too. Often the only trace was the other name inside an e-mail address, which is a habit of our generator.
The people who share little are mostly a bare name, or a move with nothing carried over. So most of the loss has no evidence that a new weight could use.

Of the .029 of precision, companies have .007. Half of that is sister companies at one address, whose names are equal once a word is left out. Another .002 has names that conflict, such as one with "No. 2",
and is held together by shared officers and addresses. People lose .011 to namesakes who share values, as relatives do, and .007 to those who share little else.

## What we tried

The commit "Try rarer values, initials and a filing's other parties on a vast corpus" has the switches.

| | precision | recall | recall lost to the model |
| --- | --- | --- | --- |
| as it is | .9718 | .9468 | .0434 |
| the prior of people 2 nats looser | .9596 | .9516 | .0367 |
| each value that the sample lacks 3 nats rarer, and each such word 1.5 | .9688 | .9499 | .0400 |
| an associate also counts by initial and family name | .9681 | .9441 | .0446 |
| people's shared values count 1.3 times, and a join pays 1 nat more | .9726 | .9478 | .0423 |
| the *true* entities of the filing's other mentions, as a list attribute | .9758 | .9554 | .0371 |

- **Rarer values** stood in for true frequencies, which we did not count. They trade precision for recall one for one. [True counts of names](counting-the-whole-corpus.md) had given as little.
- **Initials** were our wrong guess. "O. P. Eastershurst" does not match "Eastershurst, Owen P." in a list of associates, and we had seen that cost a join. Matching them lost on both measures.
- **The weights** gain .001 of F1. [Answers](confidence.md) can teach them, so the default stays.
- **The other parties** are the one real gain, .006 of F1. But that is a ceiling, with entities that are never wrong, and it removes only 15% of the model's loss. Building it would make a summary depend on other mentions' entities,
  so a day would need a second pass, and an export would have to carry the frozen assignment.
