# Neither remedy ended a topic's conflict

- **Showed:** `kafka-conflict-fails-every-wait`, found by an independent test of the feeds. With two people under one id, `--wait` exited with 1 after the correction, and after `--until-end` too.
- **Cause:** a loser that names another party counted as left out even behind a higher revision. A file can drop that line, but a topic replays it. And on an idle topic `--until-end` ended before it had a partition, so it cleared no mark.
- **Fix:** replayed records have receipts of their own, for which any higher revision is a correction. Treating all of a topic's records so would have hidden a stranger from the first run too. Every run waits for its partitions if one has an unconfirmed mark.
- **Test:** that case, and two tests in `acceptance/test_kafka.py`.
- **Cost:** a replay holds about 16 MiB of records at a time. A killed first run [hid such a stranger](kafka-killed-wait-hides-a-stranger.md).
