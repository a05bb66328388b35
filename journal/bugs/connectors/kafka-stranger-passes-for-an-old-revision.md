# A stranger without a revision passes for an outdated one

- **Found by** a review of the feeds, and then its case.
- **Shows:** an id is stored only at revision 1. A topic brings another person under it, without a revision. The record is kept as superseded, no conflict is listed, and `--wait` exits with 0. NDJSON goes the same way through admission.
- **Cause:** only two bodies of one revision are a conflict.
- **Why no fix is possible:** a first version has no revision, and its correction has revision 1 and may name anybody. If the correction arrives first, as it may from another partition, the service gets the same two records in the same order as in this case. The manual says that the order of records does not matter, so whatever reports the stranger also fails that sound feed. For tables, [such a report was a bug](../tables/late-revision-is-a-conflict.md).
- **What avoids it:** a `--source` for each feed. A table without revisions is guarded, since its load says that it is the later one.
- **Test:** `kafka-stranger-passes-for-an-old-revision`.
- **Mended later,** by [listing strangers across revisions](../../strangers-across-revisions.md).
