# A lost file put a day of sound mentions in quarantine

**How it showed.** A file of summaries was lost as a day arrived. Before the loss was noticed, the search for a bad mention had blamed the whole day.

**Cause.** The control pass reads no old segment, so it succeeded, and each failure to read the file was then blamed on a share of the mentions.

**Fix.** A segment or a model that cannot be had intact fails with `UnreadableBlobException`. That, and a failed checksum, blame no share, and end the attempt.

**Test.** `QuarantineTest.aBlobThatOnlyTheMentionsNeedIsNotBlamedOnThem`.

**Cost.** An epoch of many passes begins again after such a failure, where it repeated one pass.
