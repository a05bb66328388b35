# Beside a feed, `--wait` went on for many epochs after its own

- **Showed:** in the run on twelve real nodes. After the day's epoch, `--wait` sat through 7 to 16 epochs of the feed, and a day took 49 and 75 s where it had taken 33 to 39.
- **Cause:** three. A feed took up queued expansions only every 30 s, and settled only every fourth epoch, whoever waited. And a barrier beside a feed was only held by the second epoch after it.
- **Fix:** polling a barrier asks the next epochs to settle, and a barrier notes how far the log reaches. [The options](../../sending-a-day.md#waiting).
- **Test:** `withTheNextEpochOfAFeedIfAClientWaits` in `QueuedExpansionsTest`, `noEpochIsShortWhileAClientWaits` in `ShortEpochsTest`, and two tests of barriers in `LoadsTest`.
- **Cost:** while somebody waits, a feed's epochs follow the full plan, and one takes the queue. A waiting client costs ZooKeeper about one write an epoch, and each new barrier a reading of the streams.
