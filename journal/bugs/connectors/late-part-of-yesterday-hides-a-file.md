# A part that was run again yesterday stood for today's

**Found by** an independent test of the connectors.

**How it showed.** A file was written again with the same size, and its part did not begin. The other part exited with 0, and 41 of 42 mentions were stored.

**Cause.** A part dropped only the notes from before its own last end.

**Fix.** The note of a part's end has checksums of its files' versions: ETags, or times of modification. A run that ended before this one began counts only for what is unchanged since. Dropping all such runs would have had every repeated or late part send the whole folder.

**Test.** `late-part-of-yesterday-hides-a-file`.

**Cost.** With copies of a folder whose times differ, a part that begins after another has ended sends that one's share again. A run on a local folder that was killed has no such note, and still counts by names and sizes.
