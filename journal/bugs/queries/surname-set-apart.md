# A Chinese name with its surname set apart was not found by its syllables

- **Showed:** `surname-set-apart`, found by a tester of [the fix that caused it](names-with-other-marks.md). `李 建国` was found by `Li Jianguo`, but no longer by `Li Jian Guo` or `李 建 国`.
- **Cause:** a spelling had one reading, and neither of the two serves all.
- **Fix:** such a name is indexed and sought under both (`SearchName.readings`).
- **Test:** `EntitySearchTest.findsANameHoweverItIsWritten`.
- **Cost:** such names take twice the room in the index. As in version 0.1, `李 建国` also finds `李 国建`, since the order of words does not count.
