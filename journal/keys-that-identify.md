# Keys that identify, and dates as a source writes them

## The problem

Only the key `identifier` could keep two entities apart. Under `company_number` and `national_id`, 80 of 80 planted pairs of twins and of successor companies were merged despite
different numbers, and B-cubed F1 on 20,000 generated mentions fell from .972 to .962. Values were also read without regard to their source. `GB-COH-123…` contradicted `123…`, `Pending` joined strangers,
and a misread birth date was worse than none: with a third of the dates left out F1 was .970, in Java's default layout .949, in milliseconds .952, as `710409` .963, and padded with 1 January .965.

## The design

The fit first infers `ReadingRules` for each source, from the sampled values as they are written. Everything else reads mentions through them: the estimators, the score, the common values and the prolific entities.

| change | gain by itself (20,000 generated mentions, seed 1) |
| --- | --- |
| keys that identify | 80 of 80 planted pairs merged, then 0; F1 .962 to .972 |
| labels, masks, filler words, rounded numbers | 5 of 5 layouts split a company, then 0; 4 of 4 fillers merged strangers, then 0 |
| identifiers that end in `.0` | precision .962 to .980 |
| layouts of dates | F1 .949, .952, .963 and .965, to .972, .971, .972 and .971 |
| placeholder dates dropped before any estimate (200,000 mentions) | precision .968 to .974 |

### Where several kinds of identifier go

| option | verdict |
| --- | --- |
| more synonyms of `identifier` | Not built. A passport number would contradict a tax number, and no list has every key |
| a slot for each key | Not built. Each slot costs every comparison and a term in each explanation, their number is fixed, and eight users of "the identifier" would have to choose one |
| one slot, whose codes carry a kind | Chosen. Codes of two kinds are a refinement without evidence. The rule that a vague value bridges no rivals then keeps a passport number from hiding two tax numbers |

The price is that all kinds share their learned error rates, and that mentions with different sets of kinds are different values, whose repeats do not add up towards proving a renaming.

### Which keys identify

The test needs no partition, since a search that has merged the twins would hide the evidence. On 30,000 generated mentions, with each column under a name that means nothing:

| column | repeated values that other names share: persons | companies | pairs of one name and one more fact that agree: persons | companies |
| --- | --- | --- | --- | --- |
| the identifier | .04 | .08 | .98 | .97 |
| the phone | .24 | .16 | .65 | .98 |
| a number for the postcode | .45 | .22 | .82 | .95 |
| a number for the address | .50 | .25 | .31 | .36 |

So a key may have .125 shared, and must have .8 agreeing. The margin to a company's phone is thin, so words such as `phone` in a key rule it out. febrl3's names are so noisy that its number has .17:
under an unknown key it stays an ordinary attribute, which is the safe error. At first each holder was compared with the value's first holder. A noisy first name then counted against all others, and a true identifier failed.

A list in which nobody is repeated shows neither property. So usual names such as `ssn` are believed unless their values are plainly shared.

### Labels

Stripping letters from a code would make SC012345 and NI012345 one company. So the code keeps them, and the comparison decides: the same digits agree, unless both codes have one length and at most three letters.
Such forms do not count as repeats of each other, and so never prove a renaming.

### Padded dates

Cutting 1834-01-01 to its year cost historical_50k .003 of F1 (.975 to .972, recall .962 to .955). That set pads many years and then mistypes them, and two bare years that differ in a digit are a conflict.
Allowing that typo between two padded dates, and only there, gave .975 again, with precision up from .988 to .990.
