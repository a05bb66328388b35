# An erased party returned if her correction was in the erasure's epoch

- **Found by:** the tester of the new rules for the record.
- **Showed:** parties were erased, and then renamed by corrections, while the service was busy. 10 of 10 were served again as `DOC#3`.
- **Cause:** only a replay gave erasures to the numbering, and it took them after their epoch's lines.
- **Fix:** every pass does. An epoch does not know the order of arrival, so an erasure counts from the moment at which its party is stored.
- **Test:** `PartyNumberingTest`.
- **Cost:** an epoch that erases an id of the form `DOC#n` has one more stage. A newcomer who came just before the erasure may be withheld too.
