# A killed part stands for a local file that was written again (open)

- **Found by** an independent test of the fixes, as a lead.
- **Shows:** a part is run again after the others have ended, and is killed. A file of its share is then written again with the same size, and that part does not begin. The other exits with 0, and 41 of 42 mentions are stored. Running the killed part again sends the file.
- **Cause:** only the note of a part's end has [the times of its files](late-part-of-yesterday-hides-a-file.md). A killed run looks like one that is still sending.
- **Rejected, on paper:** with the times in every note, parts that run together on copies of a folder would each send all of it. A checksum of the contents has every part read the whole folder. [In S3 the ETags do it](ended-base-part-hides-a-file.md). Heartbeats of the parts would do, and were not tried.
- **Test:** `killed-part-hides-a-rewritten-file`, which is expected to fail.
