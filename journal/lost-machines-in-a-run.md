# A large run that loses machines

**The problem.** On [160 nodes](where-the-time-goes.md#160-nodes) two machines were lost in an hour, and their clients with them. The first day waited four minutes for a missing part. After the feed nobody sent that part's rest of the day, so 157 of 158 clients never ended, and never wrote their results. There was no time left for `verify`.
At that rate 500 machines lose one every ten minutes. The check took about eleven, and began again after any loss.
