# Wrong answers that a new user met

Reviews made apart from the code tried `f378582`. Each choice below was made by reasoning; we built only the option that is named last.

**A key meant different things in different places.** The commands turned the column `Birth Date` into `birth_date`, the model
knew `dob`, and the service, the search and the Python client knew neither. Posted with such keys, 27 of febrl3's 4,994 mentions
were grouped differently, and one table sent from Python had a pairwise precision of .957 instead of 1.000. Now none of febrl3's differs.
Rewriting keys at ingest would have been one line, but a mention has to come back as it was sent, and stored ones would have kept their
old keys. So bodies stay as they are, and whatever compares keys calls `AttributeKeys.canonical`. The pages get the same synonyms from the gateway.

**Dates were searched as text.** Of 300 mentions filed as dd/mm/yyyy, the ISO date missed 53, and a year matched no full date. The
directory now reads a date as the model does, and files it under its year and its month too, which is two more terms for each date.
The directory thereby depends on the model's format, and is rebuilt when that changes. A date whose day and month can be swapped is filed
under only the model's reading.

**Two tables with ids from 0 lost half of their rows, with exit 0.** By the contract those rows are conflicts, and a mistake
looks just like a deliberate conflict. Prefixing ids silently would break the join back to the user's table. So tables whose ids collide
are refused until the user passes `--id-prefix` or `--shared-ids`. That costs one more reading of the tables when there are several. NDJSON is unchanged.

**A revision of 2⁶³−1 could never be corrected.** Any fixed limit only moves the problem to the limit. Reserving the top for the admin
token leaves it to the admin, and a limit from the wall clock would let a clock decide. The limit is 2⁶² plus the newest epoch: the
epoch that publishes a mention makes room for its correction. Only ingest checks it, so old data and exports still load, and a mention that is
already stored with a higher revision stays as it is. A gateway that has not yet seen that epoch refuses the correction until it has.

**"They are now in one entity"** was shown after Same on a person who was split 67/46, when the two entities had only swapped a mention.
In 100 trials Same mended 32 splits fully, and moved one mention in 24. The page now speaks of the two mentions, and
warns when their former entities are still two. It remembers those only in the browser tab where Same was pressed.

**An id that begins with U+FEFF** was taken for a byte order mark when it came first in an export. Exports are our own files, so they are
read verbatim. `evaluate` reads other people's, and ignores that character at the start of every line alike.

**`settled` was said while work had been dropped.** The rounds stop once one makes under 0.2% of the epoch's gain, and the entities that it
changed do not look for candidates again. A review counted 16 moves lost in 300,000 mentions. Carrying them over would add an epoch
to the time until a day is settled, which is the main job's number. We kept the rule, and the [docs](../docs/inference.md) now say what
`settled` means. We did not time the alternative.
