# A topic that retention had emptied counted as read

**Found by** an independent test of the connectors.

**How it showed.** `--wait` exited with 0 and "0 records behind", though 200 were deleted unread.

**Cause.** Empty partitions were left out of the test for the end.

**Fix.** `TopicReader` has one check, at the start and at each assignment: in every partition the group's offset lies between the oldest record and the end.

**Test.** `kafka-emptied-topic-exits-0`.
