# Passes divided a filing, or let an erasure overtake it

- **Found by:** the testers of the core.
- **Showed:** after four kills in one epoch, over 100 of 1,000 parties were in no snapshot. And in an epoch of two passes, 7 of 30 erased parties were served under another number.
- **Cause:** bisecting by key went by each party's id, and shares went by position.
- **Fix:** [both go by the filing](../../whole-epochs.md).
- **Test:** `MentionInputTest`, `kills-divide-a-filing`, `erasure-overtakes-its-filing`.
