# A search for a crowded name missed its largest entities, and a bearer of the value

- **Showed:** among 5,000 namesakes a page of 100 had 21 of the 32 largest, and a city that was given under a former name found nobody.
- **Cause:** the largest were sought in the first 1,024 rows of a tail that is in hash order. The term index had only the values of mentions with that name.
- **Fix:** `PostingRanks` keeps a tail's entities with several mentions in order of size. `EntityNames` counts an entity's names at its home, and sends each name the terms that came under the others. An entity with over 16 names, or with too many terms to send, is a candidate in every narrowed search instead. `SnapshotReaderTest` again demands what brute force finds.
- **Test:** `EntitySearchTest.aCrowdedNameGivesItsLargestEntities…` and `aCrowdedNameIsNarrowedByAValueUnderAnUnlikeName…`.
- **Cost:** One more exchange in each pass, and 9 bytes for each name of an entity. The query index is rebuilt at the upgrade.
