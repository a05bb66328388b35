# Python refused changes that the service had

- **Showed:** `python-changes-to-an-old-epoch`, found by an independent test of the clients and connectors.
- **Cause:** it first fetched the snapshot of the last epoch, which expires long before the changes.
- **Fix:** only the result's `snapshot` raises `Expired`. The result itself can be passed to the next call.
- **Test:** that case.
- **Cost:** none.
