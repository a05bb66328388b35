# Mentions in one document

**The problem.** `doc` was no evidence. An article says "Maria Okafor" and then "Okafor", and the second found nobody. And 616 times, two inventors of one patent became one person.
An early trial copied a document's other names into `associates`, which hurt.

**Two designs.** The obvious one gathers each document's mentions, rewrites a short name as its one fuller form, and stores that with the mention. It needs an exchange in every epoch, a table by document,
revisions when a document's mentions arrive apart, and a new file in exports. We did not build it.

The other needs nothing: whether two of an entity's *own* mentions share a document is a function of the entity. So it is one more factor (`db5e4fb`), with eight bytes for a mention and one more key.
It cannot know that a document has two Okafors, and gives the short name to one of them.

**The sign must be learned.** In our register, two mentions of one name in one filing are always a father and his son. In news they are one person. So the fit looks at pairs of one family name in one document,
and gives a bonus only as far as they are alike more often than relatives are. The penalty for two different names holds in both.

`bench/accuracy --generated 100000`, the tuning two thirds, just before and after the factor, with one set of weights for all sources. B-cubed precision / recall, and pairwise F1:

| | before | after |
| --- | --- | --- |
| generated_news | .979 / .339, .057 | .871 / .795, .372 |
| generated_mixed | .974 / .940, .967 | .974 / .945, .966 |
| generated_ordinary | .973 / .958, .977 | .974 / .958, .977 |
| patentsview_inventors | .917 / .936, .871 | .922 / .937, .896 |

The worst false merge of patentsview_inventors fell from 1,260 mentions to 370. In the news the gain costs a tenth of precision. That profile names whole families in one article, so many short names
are true guesses. At `e53f0d3` (.859 / .889) those were a quarter of the misplaced mentions, and half of such guesses were wrong. **We had no real news with documents,** so the bonus is tested only on a generator that we wrote for it.

**What it costs.** A person's summary grows with each mention, where the rest of it grows only with distinct values. That is why companies, which may have millions, are left out. In a register
a mention with a birth date or an identifier is left out too: the factor gained .001 there, for about 5% of the CPU in one noisy run.
