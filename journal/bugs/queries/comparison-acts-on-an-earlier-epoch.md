# A comparison decided on an earlier epoch than it showed

**Found by** a reader of the pages' code.

**How it showed.** The page reads its two mentions in two requests. If an epoch came between them, a merge or a removal named the earlier one for both. It could then bind fewer mentions than were shown, or be refused for an entity that did not exist yet.

**Cause.** The page took the lesser of the two epochs.

**Fix.** A removal names the epoch of its own side. A merge names the later epoch, and gives each side's as `seen`.

**Test.** `test_a_comparison_decides_on_each_entity_as_of_the_epoch_in_which_it_was_read`, in a browser.
