# A placeholder, or an identifier masked with digits, made a match

**Found by** an independent test of the answers.

**How it showed.** A row with a stored person's name and address was an automatic match if both had `000-00-4821`, `AA000000A` or the birth date 1970-01-01.

**Cause.** A code was plain only if its letters and digits all were one character. A mask of zeros was dropped as padding, and left the whole code 4821. Any date with a day counted.

**Fix.** `IdentifyingValues` has the one rule for what may make a match. It judges a code by its digits, and takes no short number, no number filled up with one digit, no 1 January and no other usual default date. The model reads values as before, so no entity changes.

**Test.** The cases `zero-mask-is-a-match` and `twin-is-a-match`, and `IdentifyingValuesTest`.

**Cost.** True numbers below 10,000 and true birthdays on 1 January score 97 at most. Telling a mask of zeros from padding by its hyphens was rejected, since exports drop those.
