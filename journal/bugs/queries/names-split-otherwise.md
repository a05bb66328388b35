# The fix of `names-with-other-marks` lost other pairings

- **Showed:** `names-split-otherwise`, found by a tester of the fixes of the clients. A Persian half-space no longer matched a space, nor `王 小 明` `Wang Xiao Ming`.
- **Cause:** it joined more than it had to.
- **Fix:** a half-space ends a word again, and three Chinese characters that stand apart stay apart.
- **Test:** `SearchTokenizerTest.marksAndPunctuationDoNotCount`.
- **Cost:** as in version 0.1, these do not match their spellings without a space exactly.
