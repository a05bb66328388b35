# Namesakes with serial numbers

**The problem.** 100,000 people of one name, with consecutive identifiers and near birth dates, came
out as a few thousand entities. Registers do deal numbers in order, and a false merge harms someone.

We made up five such corpora (one name, a birth date and an identifier, nothing else) and ran
`coref resolve` on them. `ModelTest` keeps four small ones.

| people, mentions of each | birth dates | entities before | after |
| --- | --- | --- | --- |
| 100,000, one | thirty a day, in the order of the numbers | 4,076 | 100,000 |
| 100,000, one | in order, over and over | 18,000 | 100,000 |
| 100,000, one | at random | 17,996 | 100,000 |
| 30,000, one to four | three a day | 12,280 | 30,000 |
| 1,000, one | one a day | 1,000 | 1,000 |

We had blamed typos that chain. That was one cause of three: with random dates the result was one
entity for each of the 18,000 days, whatever the identifiers.

1. **The first guess.** It took a name with n mentions for the root of n people. Among 316 people a
   shared birth date is proof, so the search merged them, and the next estimate took their
   identifiers for noise. Now distinct identifiers raise the guess (`Bearers`).
2. **A near identifier was always evidence,** worth nearly as much as a unique value. In a full
   series every near identifier is a stranger's, and often one of the same place and age. `Series`
   now measures how full each series is. Counting near pairs in the sample would have been simpler,
   but 40,000 mentions of billions hold hardly any. The gaps between sorted identifiers scale with
   the sample's thinness, and so tell the same at any size. In a full series a near identifier is a
   conflict. The same holds for nine random digits once there are a billion people.
3. **Nobody alone.** The new test found this one: with exactly two mentions of everyone, the odds of
   having an entity to join rose to hundreds, which all but cancelled the prior, and 3,000 people
   became 116. Two copies of one list look like that. The odds are now 20 at most.

The four public sets gave the same assignments as before, byte for byte. The ordinary 100,000 went
from .9614 to .9612.

**What a sample cannot see.** At 3 billion mentions it lists only values that some 100,000 entities
share. The others get one estimate, which is right on average for addresses and words. An unlisted
identifier is taken to be unique, so 99999999 and 123456789 are now dropped by rule. Other stand-ins
that thousands share, but not a hundred thousand, remain a risk.
