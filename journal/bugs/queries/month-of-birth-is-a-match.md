# A month of birth, a mask or a placeholder made an automatic match

**Found by** two independent tests of the answers.

**How it showed.** 17 of 20 rows matched by a year and month. So did 20 of 20 with a mask such as `SXXXX567D` or `???-??-1234`, and rows with the identifier `9999999`.

**Cause.** `Summary.hasEqualCode` excluded only a bare year and the masks that `IdentifierParser` knew. Crosses after a letter were none, because of bank codes that end in XXX.

**Fix.** A match takes a whole date, and an identifier that is not `isEasilyShared`. Crosses before a digit are a mask.

**Test.** The cases `month-of-birth-is-a-match` and `mask-after-a-letter-is-a-match`. The first form of the former held without the fix: its invented names weighed too little to reach 99.

**Cost.** A register that publishes only months of birth gets no automatic matches by them.
