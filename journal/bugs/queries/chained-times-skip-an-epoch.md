# A follower that chained times skipped an epoch

- **Showed:** A client asked for `to=T`, and next for `from=T`. It missed 8 of 1,536 and 33 of 1,729 mentions.
- **Cause:** An epoch's time is taken after its publish, and recorded a moment later. In between, T rounded down to the epoch before, as `to` and as `from`. Afterwards it named the epoch itself.
- **Fix:** While the time is not recorded, `to` goes by the manifest's own date, which is earlier than any time that will be recorded. So it reaches at least to where a later `from` begins.
- **Not chosen:** Always rounding `to` up would repeat every epoch whose publish spans T, and not only those that are being recorded. Waiting for the record would make queries depend on a distributor.
- **Test:** The case missed 0 of 2,245 mentions in 1,611 epochs. `MentionChangesTest.aRangeUpToATime...` withholds the record, so it needs no race.
- **Cost:** Such a follower can get an epoch twice. One that goes on from its last epoch never does.
