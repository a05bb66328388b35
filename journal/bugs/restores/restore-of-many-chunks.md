# A restore of over 3 TB was impossible

**How it showed.** With 800,000 uploaded chunks every listing of blobs failed, and so did `GET /v1/restore`, the abort and the distributor.

**Cause.** All uploads were filed in one folder of ZooKeeper's, whose listing passed 16 MB.

**Fix.** Uploads and archives of the audit trail are spread over all 1,024 folders, and a request lists four folders, not 32. A bookie with few ledgers in a folder asks for each, and does not list it. The notes that describe an upload stay in one folder, so asking whether there is a restore is cheap. An unsliced export of over 200 GB is submitted as several slices, since one request names 400,000 chunks at most, and a gateway keeps 20 bytes for each chunk. So is each slice of over 100 million mentions: that goes by the count, which all slices know.

**Test.** `ClusterStorageTest.theUploadsOfARestoreAreSpreadOverTheFolders`, `RestoreTest.anExportWithTooManyChunksForOneRequestIsSubmittedInSeveral`, `soIsEachSliceOfOneAndAllMachinesDivideAlike`.

**Cost.** A listing of all blobs takes up to 257 requests, not 33.
