# Filings of two sources that 0.2.0 stored under one id stay one

- **Showed:** `old-filings-of-two-sources-stay-one`, found while the filings of new loads were being kept apart.
- **Cause:** 0.2.0 put the source in front of `id` only, and stored nothing else about it.
- **Fix:** none without the sender. These three uses of 0.2.0 store the same bodies, with the ids `a:1` and `b:1` and the `doc` 7:
  1. two registers that both number their filings from 1, with `--source a` and `--source b`;
  2. the officers and the companies of one register, with the same two options;
  3. one file without a source, whose own ids have a colon.

  The first needs two filings, and the others one. A migration sees only what is stored, so it would get one of them wrong, and would cut true links. Sending the files again with `--source` and `--shared-ids` parts the filings, and `coref ingest` now does that for NDJSON too.
- **Mended later,** by the cautious reading. An upgrade from 0.2.0, or a restore of its export, marks each mention whose filing lacks its source's name. A marked mention is linked only within its source, until it is sent again in that filing. That cuts the true links of uses 2 and 3 meanwhile. Rewriting `doc` would have needed no mark, but changes what users have sent. A service that 0.3.0 has upgraded cannot be told from one that was sent `--shared-docs`, and is not marked: that would cut the links of everybody who has used the option, or ids with a colon. `filings-stay-mixed-after-two-upgrades` is expected to fail for that.
- **Tried again for 0.5.0.** We loaded that case's two files into a new 0.3.0 with `--shared-docs`, and exported it beside the fixture that 0.3.0 had upgraded. Mentions, assignments and all other tables were equal, line for line. Only the stored tuning differed, which any tuned or restored service has too. (0.2.0 also dropped an empty `attrs`, which tells nothing of files without one, so we left that out.) The right answer is one link for each person in the one service, and three in the other, so no upgrade can give both. Asking the operator would only repeat the step that the manual has: to send the files again.
- **Test:** that case. Its control sends the files again.
- **Cost:** links of mentions in shared filings take one more round of look-ups.
