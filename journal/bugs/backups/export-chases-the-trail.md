# An export never ended while searches were logged

- **Showed:** `export-chases-the-trail`, found by a tester of the operator's tools. It took 1,000 reads a second, and 100 ms to the exporter.
- **Cause:** the clients read the trail until a page was empty.
- **Fix:** a page says where the trail ended when it was asked for, and the clients stop at the first such end.
- **Test:** `ClientTest.readingTheTrailEndsThoughItKeepsGrowing`.
- **Cost:** one more field, and on a cluster three more requests to the voters for each page.
