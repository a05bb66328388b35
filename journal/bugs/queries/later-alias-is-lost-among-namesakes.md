# A row's later alias did not find its party among namesakes

**Found by** an independent test of the queries.

**How it showed.** A row's sixth alias was the name of 400 people, of whom one had its birth date and town. Screening listed him for 1 of 20 rows.

**Cause.** `Screener` narrowed a crowded name by the row's values, and tried typos, only for the row's own name. The model's candidates made up for that for the first four aliases.

**Fix.** Each of the row's names gets the same searches.

**Test.** The case `later-alias-is-lost-among-namesakes`.

**Cost.** Up to four more searches for each alias, one alias after another. A request of 250 rows with 60 aliases each took 6 s in place of 3 s, on a busy machine.
