# An identifier masked with dots made a match

**Found by** an independent test of the answers.

**How it showed.** "...1234" or "ending in 1234" on both sides gave an automatic match.

**Cause.** `IdentifierParser` took the four digits for a whole identifier.

**Fix.** Dots, an ellipsis, underscores and "ending in" are masks.

**Test.** The case `dotted-mask-is-a-match`.
