# The filings of two sources were one

- **Showed:** `filings-of-two-sources-merge`, found by an independent test of the clients and connectors. 200 of 200 entities were linked to strangers.
- **Cause:** a source was put in front of `id`, and not of `doc`.
- **Fix:** `Source` does both, for lines, tables, `--id-prefix` and HTTP. `--shared-docs` is for sources that do share filings. A body that differs from a stored one only by that prefix is a repeat, so a file that is sent again after the upgrade makes no conflict. The stored form [stays](../upgrades/correction-leaves-its-filing.md). Rewriting stored filings at the upgrade was rejected: a colon in an id does not show that a source put it there.
- **Test:** that case; `AdmitMentionsStageTest.bodiesThatComeAgainWithTheSourceInTheirFilingMakeNoNewConflict`; `acceptance/test_sources.py`.
- **Cost:** a program that looks up a filing of a source has to add the source's name, or pass `--shared-docs`. A new mention of a filing from before the upgrade joins it only with `--shared-docs`.
