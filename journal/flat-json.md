# Flat JSON is stored as it was sent, and read as attributes

## The problem

A database or a data frame exports JSON with each attribute beside `name`. Those fields were kept, but were no evidence, and nothing said so.
On a generated register of 20,000 mentions, B-cubed F1 fell from .971 to .888, with exit 0. The same table in CSV worked.

Services already hold mentions with such fields. They have to open, verify, and be sent again without becoming conflicts.

## Options

Only the last was built. The others were rejected by reading the code, and have no figures.

| option | why not |
| --- | --- |
| Refuse or warn | A warning over HTTP reaches nobody, and a refusal breaks every feed that sends notes of its own |
| Move the fields into `attrs` when a line is parsed | A stored mention and its repeat then have different bodies, so every retry is a conflict. `verify` parses the export, and would find evidence that the service did not use |
| The same, and rewrite the stored bodies | Conflicts are ranked by their JSON and keyed by their hash, so winners would change. Programs that read their fields back from the top level would break |
| **Keep the body, and read the fields as attributes** (`MentionAttributes`) | chosen. The stored form, repeats and exports do not change. Flat fields are converted each time that they are read |

## Which fields count

The manual had promised that other fields are no evidence, and feeds use that for notes such as a batch number. A sender that writes `attrs` has
said what its evidence is, so beside `attrs` only well-known keys count: nobody sends `birth_date` as a note. Without `attrs` every field counts, as every column of a table does.
The cost is that a feed's notes count for those of its mentions that happen to have no attribute. A name that begins with `_` prevents that.

An id may be an integer, but no float, which may have lost digits. `ID` and `Name` are taken for the fields only in a line that was refused before, so no stored body is read differently.
