# Plain corrections were held back

- **Showed:** `plain-corrections-are-held-back`, found by an independent test of tables. A new surname or date became a conflict if a column `updated` changed too.
- **Cause:** any other differing column decided a close comparison, and a list of e-mail addresses was one value.
- **Fix:** dates, a lone column of the sender's own and a lone e-mail address no longer count against a row. Lists are compared by item, and a swapped day and month is a typo.
- **Test:** that case; `PartyComparisonTest`.
- **Cost:** a stranger with the same given name passes if only the e-mail address differs. "Kim Smith" to "Kim Jones" is still held back without support.
