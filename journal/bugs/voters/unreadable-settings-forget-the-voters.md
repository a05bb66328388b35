# A voter with unreadable settings forgot its lists of voters

**Found by** a review of the design, by reading.

**Cause.** Any failure to parse `zoo.cfg` counted as "no list saved". The voter took its supervisor's list, which may be older, and deleted the one that it had accepted. An unreadable folder of declarations likewise counted as "nobody is lost".

**Fix.** The saved version comes from the names of the lists' files. The accepted list is deleted only if it is outdated or malformed. Errors of reading are passed on. `EpochAttempts` was suspected too, but is right: its callers pass such errors on, and bytes that it cannot decode only cost attempts.

**Test.** `VoterFolderTest`. **Cost.** A voter whose committed list is damaged, and newer than its supervisor's, starts only once the supervisor has learned that list.
