# A value that ended with a quoted word in brackets was refused

**Found by** an independent test of the fixes to input.

**How it showed.** `"Bud" Ray ("Junior")` was "broken CSV".

**Cause.** [A value with quoted words](quoted-words-and-rows-of-formulas.md) had to go on with a word after its last quote.

**Fix.** A closing bracket will do too.

**Test.** `OrdinaryFilesTest.aValueThatBeginsWithAQuotedWordMayEndWithOneInBrackets`.

**Cost.** None known.
