# The repeated header of a frame with renamed columns became a person

**Found by** the author of [an earlier fix](header-in-a-frame-is-a-person.md), who listed it as a cost.

**How it showed.** A frame of two joined exports gave a person called "Full Name", whether one column had been renamed or all.

**Cause.** A row was compared with the frame's columns only if its name was one of them.

**Fix.** It is also compared if its id is. And the frame is refused if a row's name is a title such as "Full Name" or `officer_name`, and none of its cells has a digit. Skipping such rows [lost some](frame-drops-a-row-named-like-a-title.md).

**Test.** That case, and `test_frame_keys.py`.

**Cost.** One more look-up and one regular expression for each row; not timed. A real row with such a title for its name and no digit has to be sent as a `Mention`. If the id and the name were both renamed, only English titles are known, since the frame no longer has its header.
