# The remaining leads on input

Independent tests of files, connectors and S3 left these leads without a case.

| lead | outcome |
| --- | --- |
| a part reads NDJSON as a table; a partition `_src=a` is skipped | [fixed](bugs/connectors/part-reads-its-files-otherwise.md) |
| no-break spaces; `NULL` as an id; wrappers with their own id | [fixed](bugs/tables/slips-of-ids-and-wrappers.md) |
| a repeated `--wait` on a topic | [fixed](bugs/connectors/kafka-repeated-wait-misses-a-conflict.md) |
| results under the name of another format | [fixed](bugs/commands/result-is-not-what-its-name-says.md) |
| flat mentions and filings in Python | [fixed](bugs/connectors/python-changes-what-it-sends-back.md) |
| a feed without partitions never notices that the brokers are away | read, not run: each commit first asks for the topic's id, with a timeout |
| formulas without a result, variants, 16-digit ids, commas in a TSV's header, quotes after a space, a row of dashes, `group.protocol=consumer` | read: earlier fixes cover them |
| `ingest` after `match` in Python; rounded floats in flat dicts; a Markdown table's underline | [fixed](bugs/tables/slips-of-frames-and-markdown.md) |
| `1, "Bud" Ray` under a header with spaces | [fixed](bugs/tables/quoted-words-and-rows-of-formulas.md) |
| a last row with only an ignored formula that has no result | [fixed](bugs/tables/quoted-words-and-rows-of-formulas.md) |
| a Java runtime without the encoding windows-1256 | [fixed](bugs/tables/slips-of-encodings-dates-and-profiles.md) |
| the notes on three nodes, while each in turn is killed | held: no answer lacked one of the 182 notes that were acknowledged |

69 variants of `docs/officers.csv`, as people save or type it, were also read. None lost a row, and the eight refusals named their causes. An id that is written as `12.0` stays so.
