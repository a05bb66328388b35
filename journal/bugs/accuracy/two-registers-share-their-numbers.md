# Two registers in one source share their numbers

**How it showed.** Two files with the same columns and no `--source` are one source. 150 numbers were in both, and over a third of those pairs of strangers merged. [The rule between sources](one-number-across-sources.md) did not apply.

**Options.** The trial has 6,000 companies, of which 434 were renamed at their address. Each figure is one run.

| rule | strangers merged of 150 | renamed kept whole | B-cubed recall, 100,000 generated |
| --- | --- | --- | --- |
| before | 51 | 421 | .963 |
| where the fit sees collisions, a number weighs as a value of two entities | 0 | 0 | .963 |
| everywhere, a number counts in full only beside a second equal value | not run | not run | .960 |
| **that, only where the fit sees collisions** | **0** | **421** | **.963** |

The first guess was that an address would make up for a lighter number. It cannot: another name costs more than an address earns, on purpose, since sister companies share one.

Applied everywhere, the rule would need no estimator and hold at any size. But it cost .003 of recall and gained no precision, and one identifier would no longer join a translated name or a company that was renamed and has moved, as the manual promises.
Extending `Corroboration` from sources to names was not built. It would store some 25 bytes for each identified mention of every corpus, and need connected components at each move.

**Fix.** `IdentifierCollisions` counts the numbers under two unrelated names that share no rare value. It compares them with what renamings explain, going by how often two filings of one name share none. Ten collisions among 6,000 companies were found, and so were 60 among people.
In such a source an identifier carries a hash of its mention's birth date or address, in the place where a name has its aliases. Equal pairs are one value, with the full weight and the credit for repeats. Others agree for less than the prior.

**Left.** A uniform sample of a very large source holds no colliding pair, and a small second file starts no refit. There it still takes `--source` or [an issuer](../../numbers-and-their-issuers.md).

**Tests.** `IdentifiersTest`, and the case of this name.
