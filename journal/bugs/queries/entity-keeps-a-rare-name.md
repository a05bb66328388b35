# An entity kept a name that only one of its mentions still had

**Found by** the testers' report on wrong answers from the query side.

**How it showed.** After 11 of 12 filings under a former name were withdrawn, that name was shown in place of the one with ten.

**Cause.** Another spelling could take over only when a mention brought it.

**Fix.** When mentions leave, the profile's other names are compared with the shown one. A profile keeps one spelling of each name, in up to 512 bytes, so a spelling that it lacks still takes over only when a mention brings it.

**Test.** The case `entity-keeps-a-rare-name`.
