# What the readers of Senzing and FollowTheMoney do not guess

## The problem

A Senzing record without `RECORD_TYPE` became a person. OpenSanctions exports each `LegalEntity` so, and 20 of 20 such companies stayed apart from their typed records, with exit code 0.
One record of the type `VEHICLE` refused a whole file, and a delta file was called another format.

## The decisions

The options were weighed on paper, and only the chosen ones were built.

| a record without a type | |
| --- | --- |
| a company, as a `LegalEntity` is in FollowTheMoney | it moves the silent error to lists of people who have only `NAME_FULL` |
| by a legal form in its name | "Sa" and "Co" are also surnames, and many companies have no legal form |
| **a person only with a person's attributes, and else a bad row** | chosen. `--type` gives the type of just those rows, and `--type person` reads a file as it was read before |

| a record of another type | |
| --- | --- |
| a longer list of types to skip | Senzing's users may invent types |
| **skip every type that means neither, and print the counts** | chosen, for both formats. `--type WORD=company` reads them |

| a delta's `DEL` | |
| --- | --- |
| skip it with a note | a party that has left a sanctions list would stay, with exit code 0 |
| erase the mention | an erased id can never be used again, and a party may return |
| withdraw the mention | right, but a table's rows have no order, so a `DEL` would beat a later day's `ADD` in the same command. `resolve` and `match` have nothing to withdraw from. Not built |
| **a bad row** | chosen. `--rejects` collects the ids |

## A stray quote in CSV

`"Pipes (12"), Fittings Ltd",Leeds` is one value or two, and in a row that is a cell short the wrong reading fits the header. The same holds without the bracket, where the first value is well formed.
So a row is refused if one value begins with a quote and a later one ends with an unpaired one. That also refuses `"Quill, Ann",6'2"`, which is the same pattern; `--quotes on` reads it.
The first version paired only quotes after a space or a bracket, and so would have refused Excel's `="007"`.
