# A twin with a rare name was a match

**Found by** an independent test of the answers.

**How it showed.** Of nine twins who shared a birth date, a home and a family name with a stored person, three were automatic matches. Their given names were rare, and a letter apart.

**Cause.** An equal birth date was taken to rule out all relatives.

**Fix.** `IdentifyingValues.mayBeTwin`: the date does so only beside the same given name, its initial or a nickname. The first attempt also allowed what the model calls another spelling. That left two of the three, since Zuvena and Zuvina sound alike.

**Test.** The case `twin-is-a-match`.

**Cost.** A row whose given name has a typo or another romanization scores 97 at most, unless it has an identifier.
