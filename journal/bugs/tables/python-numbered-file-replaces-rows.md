# In Python, the next day's numbered file replaced rows of the last

- **Showed:** `python-numbered-file-replaces-rows`, found by an independent test of the clients and connectors. 30 of 100 people were replaced.
- **Cause:** only the command looks up every numbered row.
- **Fix:** [The epoch compares the two parties](../../strangers-under-one-id.md), and lists a stranger as a conflict.
- **Test:** that case.
- **Cost:** none. The command still refuses such a file whole, whereas Python stores its other rows and raises `Conflict`.
