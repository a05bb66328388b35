# Rereading the model

**The problem.** The model had been rewritten for speed, and nobody but its author had read the result.
Promise 4 rests on it: the score must be an integer of the set of mentions alone. And one mention that
takes hours to read stops every epoch, since an acknowledged mention is never dropped.

A second reader went through all of `model/` with three questions: can the order of changes show, can the
JVM, and what overflows or takes for ever?

| found | how we knew | mended by |
| --- | --- | --- |
| A long run of digits after "number" was divided between two parts of a pattern in every way | 20,000 digits took 5.6 s and 40,000 took 20. A line may have a million: hours, by extrapolation | bounding both parts |
| Lone letters in a company's remark were joined one by one, without a limit | 0.08 and 0.31 s for the same sizes | reading 400 words, as of any text |
| Whether a name's second letter is lower case came from the JVM's tables. Unicode 15 changed that for a few letters, such as U+10FC, so Java 17 and 25 would turn such a name round differently | by reading; the test fails on Java 17 without the fix | ICU's tables |
| A remembered comparison was recognised by 48 bits of a hash. Links are stored, so a false hit would have made a score inexact | by reading. We reckon one in 2,000 loads of 3 billion | comparing both fingerprints |
| Two halves of a giant gain by their identifier in proportion to their size. From about 3.5 million mentions that outweighed an analyst's "different" | a test that doubles an entity up to 67 million | the proof stops growing at 262,144 |

**What held.** We found no way for the order to show. A token's tally has room for 268 million mentions
of one entity; 3 billion mentions score about 6 × 10^13, far inside a long and a double. All logarithms are
`StrictMath`'s. `resolve` on 100,000 mentions writes the same model and the same assignment, byte for
byte, on Java 17 with one thread and three, and on Java 25.

**Left at first, then mended.** Two values with the same 64-bit fingerprint were taken to be equal, and the hash is not
cryptographic. Chance will not bring two such values together, but a feeder who has the model could search
for a pair, and make `verify` disagree with a snapshot's score. A promise that holds only for honest feeders is none. Equal fingerprints now
lead to a comparison of the bytes, and `SlotTest` gives forty values the same one.
