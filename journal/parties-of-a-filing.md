# The parties of a filing keep their numbers

## The problem

A party without an id got `DOC#n` by its place. A correction that dropped or added one moved the others: a person was lost behind an erased id, an erased one was served again, and a `same` bound a stranger (`corrected-filing-shifts-its-mentions`).

## Options

Only the last was built.

| option | why not |
| --- | --- |
| a hash of the name as the id | it gives an erased name away, and a corrected typo loses the id and its decisions |
| a keyed hash | clients and `resolve` would need the key. Stored ids and omitted parties still need a look-up |
| look the filing up at the gateway | two revisions in parallel requests would not see each other |
| a table of each filing's parties | an upgrade would have to fill it for every id that only looks like one, and exports and salvages would have to carry it |
| **ask the ids `DOC#1`, `DOC#2`, ... in the pass** (`PartyNumbering`) | chosen |

Parties with ids of their own leave gaps, and the asking ends at six unused numbers. So a filing with a longer gap gets [a note of its highest number](the-last-known-wrong-answers.md).

Stored filings need no migration, and the first line of a filing gets the ids that it always got. A pass with such filings has three more stages, and eight more look-ups for each filing than it has parties. Other passes have none. The cost was not measured.

The numbers depend on which revision arrives first. The names that are served do not.

## Erased parties

An erased party has to be recognized, so something of its name must stay. With 32 bits, a list of names would give it away. With 16 bits, hundreds of any ten million names fit, and a new party of the same filing is taken for the erased one once in 65,536 times.

The first version kept only those 16 bits. It served an erased party again after a corrected typo, after its older revision was sent again, and under a namesake's number. Version 0.3.0 had kept the first two out by their place.

| option for a respelled name | why not |
| --- | --- |
| the place alone | it loses the director who succeeds an erased one |
| a hash of each word, or of the sound | it loses a relative, or John after Joan |
| try each respelling against the 16 bits | some 800 spellings make 1% of new names pass |
| **that, with the name's length, between the same neighbours, and judged as a living party's respelling is** | chosen. By calculation, one or two in a thousand pass. About a tenth as many names fit the fingerprint |

Eight bits of the attributes and context tell the erased party from a namesake. The revision tells an older line, whose unknown parties are not stored while an erased one is unaccounted for: they would only have been withdrawn.

Since an erasure bears on the numbers of later lines, a replay gives its tombstones to the numbering too. Without that, one of 400 random filings had other ids after a restore to a time. A salvage does the same, or it could swap the ids of two later parties (`salvage-renumbers-a-filing`).

Earlier erasures have no hash. A new party between the same neighbours is taken for the erased one, whose fingerprint is then noted, but not from a lower revision: those versions numbered each revision anew, so the number may have been another party's. That can drop a true newcomer in that very place, as the earlier versions did.

## A revision with no party to number

Such a line had no mention to carry it, so it withdrew nothing.

| option | why not |
| --- | --- |
| refuse an empty list | a revised article may name nobody, and a list of parties with their own ids has the same fault |
| mark a party that has its own id | an empty list has none, and passes are divided by that id |
| **send a stand-in on the parties' path** | chosen |

The numbering consumes the stand-in, and notes its revision as a withdrawal of `DOC##`, so that a lower revision which arrives later is not served. `DOC#0` would hit senders who count from zero. So every revised filing whose parties all have their own ids now takes the numbering's stages, and one row. That cost was not measured. A line that writes `DOC#n` itself gets no stand-in, since it may correct only that party.

## What it leaves

Parties with ids of their own cannot be found by asking, so they are not withdrawn either.
