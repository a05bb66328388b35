# Over 200 corrected strangers failed every `--wait`

- **Found by** an independent test of the feeds.
- **Showed:** exits 1, 1, 1, 1 with 250 strangers that were corrected after the first run.
- **Cause:** an offset's mark has room for 200 fingerprints, so the records never counted as reported.
- **Fix:** the service keeps more of them in notes, 200 to a page, and the mark has the pages' keys. If a page is gone, the records count as not reported.
- **Rejected, on paper:** a Bloom filter in the mark gives false alarms from about 1,000 fingerprints on. The highest revision alone fails ids that count their revisions separately.
- **Test:** `kafka-many-strangers-fail-every-wait`.
- **Cost:** a write for each page. Over 40,000 such strangers have to be corrected through the topic, or accepted with `--until-end`.
