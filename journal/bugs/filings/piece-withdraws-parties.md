# A piece of a corrected filing withdrew the other parties

- **Found by:** the testers' report on sources.
- **Showed:** Parties that a correction kept were withdrawn for an epoch, and their entity ids answered 404. One that was named twice was gone for good. `--base` listed false conflicts.
- **Cause:** A line travels as one mention for each party. Python, `--base`, a large request of `coref ingest` and the log's batches each cut between them, and the roster took the first piece for the whole. Two lines of one revision and size were also mixed, place by place.
- **Fix:** Only a whole line withdraws, or reports another line of its revision. No client and no entry of the log cuts a line that may be a correction (`FilingBoundaries`), and the roster takes each line as it was read.
- **Test:** `AllFilingHistoriesTest`, `LogEntryTest`, `filing-in-two-requests-loses-parties`, `torn-request-withdraws-parties`, `base-parts-a-corrected-filing`, `largest-filing-is-one-entry`.
- **Cost:** An entry of the log may have 16 MiB and more before compression. A base sends filings whose revision is not 0 unsorted. If a client of 0.4.0 cuts a correction, and its pieces reach two epochs, a party that it leaves out stays until the line is sent again.
