# A voter went on writing to a log that was cut in place

**Found by** a review of [the fix for deleted logs](deleted-voter-log-counts-as-whole.md), and by an independent test of the voters. That emptied three busy voters' logs, 20 s apart, and could read none of 2,792 mentions after a restart.

**How it showed.** A log that was cut, or overwritten with an older copy, passed the check once it had its length again. And if the logs of all three voters were emptied at once, as `logrotate` does with `copytruncate`, nothing could put them back.

**Cause.** The check compared the length with the one that the file had when it was opened, which is 4 MiB of padding. ZooKeeper writes on at its old position, so a longer log regains that length with its next record. The open descriptor was no help either, since it names the emptied file.

**Fix.** `HeldFile` knows the last bytes that each file must have, and reads them back after each fsync and once a second. For the current log those are all records since the last check, and the end of the one before. They come from the requests, and not from the file.
It also keeps an unlinked copy of each file, from which that is put back. If the disk has no room for the copy, the voter goes on without it, and still notices a cut.

| rejected, by reasoning | why |
| --- | --- |
| Remember the greatest length | Misses an older copy, and a cut just before ZooKeeper pads the file |
| Only notice, and restart | If all voters are struck, that loses at once what the next snapshot might have saved |
| Keep the copy in memory | A log reaches 100 MB |

**Test.** The cases `emptied-voter-log-counts-as-whole` and `all-voters-files-are-emptied`; `aFileThatIsCutAndRegainsItsLengthIsMissedAndPutBack`, `aLogThatIsOverwrittenWithItsOlderCopyIsMissedAndPutBack`.

**Cost.** A voter's newest snapshot and the logs after it take their room twice. Each transaction is written once more, with no fsync, and read back from the page cache.
Bytes that change in the middle of a file are still found only [when it is replayed](rotten-voter-log.md).
