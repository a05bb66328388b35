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

## Erased parties

An erased party has to be recognized, so something of its name must stay. With 32 bits, a list of names would give it away. With 16 bits, hundreds of any ten million names fit, and a new party of the same filing is taken for the erased one once in 65,536 times.

Earlier erasures have no hash. A new party between the same neighbours is taken for the erased one, whose hash is then noted. That can drop a true newcomer in that very place, as the earlier versions did.

## What it leaves

A line with an empty list has no mention to carry it, so it withdraws nothing. Parties with ids of their own cannot be found by asking, so they are not withdrawn either.
