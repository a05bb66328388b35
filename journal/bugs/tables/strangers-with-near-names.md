# Strangers with near names passed for corrections

- **Showed:** independent tests of tables and of the feeds. Yan Yorn replaced Ann Quill, john.okafor@ replaced john.smith@, and 李莉 replaced 李丽, with exit 0. So did Mary Lee for Mark Lee.
- **Cause:** words that were only alike counted as equal, and Chinese names were compared by their sound.
- **Fix:** `NameOverlap` tells equal words from alike ones. A likeness is a typo only if it explains the whole name, and never between two usual given names. Chinese and Korean names are compared by character. An email that follows a man's new surname counts as changed.
- **Test:** `strangers-with-near-names`; `PartyComparisonTest`.
- **Cost:** [a few more corrections are held back](../../strangers-under-one-id.md), and reported. So is a man who changes his surname and his email, without other support. A restore that replays an earlier release's log judges its rows by the new rule.
- **Open:** Mary Okafor still replaces Mary Smith if nothing else differs (`stranger-passes-for-a-marriage`), and so does a stranger who is one typo away. No comparison of two rows can fix that: the very same rows are corrections in `plain-corrections-are-held-back`.
