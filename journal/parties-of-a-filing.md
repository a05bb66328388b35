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

Stored filings need no migration, and the first line of a filing gets the ids that it always got. A pass with such filings has three more stages, and eight more look-ups for each filing than it has parties. Other passes have none. The cost was not measured.

The numbers depend on which revision arrives first. The names that are served do not.

## A line stays whole

A line travels as one mention for each party, and [four places cut it](bugs/filings/piece-withdraws-parties.md).

| option | why not |
| --- | --- |
| a piece withdraws once all of its revision's parties are there | pieces of two lines of one revision add up too, and a party that is named twice is not counted |
| a piece never withdraws, and nothing else | a party that is left out stays, with exit 0 |
| a kind of log entry with the line as it was written | the clients put sources in front of ids, profile and sort mentions, and every reader of the log would have to expand a line by the parser of its day |
| **a piece never withdraws, and nobody cuts a line** | chosen. The log's format stays |

A line of 1 MiB may grow to 16, and a bookie takes entries of 5. So large entries are compressed with a window that finds the repeated fields.

A base is sorted by name, which parts every filing. Revision 0 corrects nothing, so such lines are still sorted. Others follow whole. They come last, since a correction that met only a part of its first line would take that for another source's filing.

## Finding the numbers

The asking ends at six unused numbers, and parties with ids of their own leave longer gaps. Version 0.4.0 noted a filing's highest number, and [asked for all below it](bugs/filings/high-numbers-stall-the-epochs.md).

| option | why not |
| --- | --- |
| a row that lists the filing's numbers | plain mentions would need a round to the filing's shard and back, and exports and salvages a new table |
| a note for every number, and no asking ahead | a note that a salvage loses would hide parties, whose numbers would be given again |
| **a tree of notes, 50 wide and three deep** (`NumberNotes`) | chosen. A note keeps the highest number that it is sent, so it needs no read, and is a withdrawal, which all tools carry |

CPU seconds of `coref serve --threads 2` were about the same as with 0.4.0 for ordinary filings (one run each, on a busy machine):

| | 0.4.0 | now |
| --- | --- | --- |
| 60,000 filings of three parties, of revision 1 | 41.7 | 41.4 |
| 20,000 corrections that each replace a party | 19.4 | 20.5 |
| the 60,000 with `--base`, now unsorted. A base of many epochs loses more, which was not measured | 35.9 | 38.1 |
| a line of two parties in a filing with 10,000 former ones | 0.4 | 0.5 |

A pass still reads each number that a filing has used, once, since any former party may return under its name. An index of names would avoid that, but would keep a hash of each erased one.

## Erased parties

An erased party has to be recognized, so something of its name must stay. With 32 bits, a list of names would give it away. With 16 bits, hundreds of any ten million names fit, and a new party of the same filing is taken for the erased one once in 65,536 times.

The first version kept only those 16 bits. It served an erased party again after a corrected typo, after its older revision was sent again, and under a namesake's number. Version 0.3.0 had kept the first two out by their place.

| option for a respelled name | why not |
| --- | --- |
| the place alone | it loses the director who succeeds an erased one |
| a hash of each word, or of the sound | it loses a relative, or John after Joan |
| try each respelling against the 16 bits | some 800 spellings make 1% of new names pass |
| that, with the name's length, between the same neighbours | version 0.4.0. [It dropped 6 of 6,000 successors, and served an erased party who had moved](bugs/filings/erased-party-is-guessed.md) |
| **withhold the party, and tell the sender** | chosen. The service cannot tell the two apart, but it need not guess |

So a party that matches nobody is stored only if the line accounts for every erased party. The conflict (`WithheldParties`) has the places, and nothing of the text. A conflict needs a winner, and the filing may have no body left. So it lies under a withdrawn id of its own, beside a stand-in, and needs no new code in exports or restores. A receipt has one more fingerprint for each line, to find it.

An exact name is still taken for the erased party without a report. Otherwise a feed that keeps her would fail whenever her context changes. But if two parties fit one erasure, or the name also fits a stored party that the line lacks, that is doubt too.

Eight bits of the attributes and context tell the erased party from a namesake. The revision tells an older line, whose unknown parties are not stored while an erased one is unaccounted for: they would only have been withdrawn.

Since an erasure bears on the numbers of later lines, a replay gives its tombstones to the numbering too. Without that, one of 400 random filings had other ids after a restore to a time. A salvage does the same, or it could swap the ids of two later parties (`salvage-renumbers-a-filing`).

Erasures before 0.4.0 have no hash. Such a party is known only by its place in a repeat of the stored line, and its fingerprint is then noted.

The first version of the new rule lost served parties in two replays. A salvage replays old lines on rows that already have a later erasure, so it withheld a party that had come before that. It now knows which erasures are still to come. And a replay of epochs that 0.4.0 has numbered withheld whom that had served. So its guesses are kept for those epochs alone (`PastErasureGuesses`), and can go when its backups have.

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
