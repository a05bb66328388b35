# A salvage across a gap in the log served refused strangers

- **Found by:** an independent test of the salvage.
- **Showed:** 20 of 20 ids were served as refused strangers. None was listed, and sending the right table again did not help.
- **Cause:** The replay did not know that entries were missing. The first row after the gap met no body, and then kept the real one out.
- **Fix:** `PublishedLog` compares the entries that it has found with the known cuts. If an id has no surviving row, and no entry before the first gap, a table's row becomes only a substitute, and is listed as `maybe-older`.
- **Test:** The case.
- **Cost:** That also applies to rows that had been accepted, since nothing tells them apart. They keep no stranger out until they are sent again.
