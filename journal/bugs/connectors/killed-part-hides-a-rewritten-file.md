# A killed part stood for a local file that was written again

- **Found by** an independent test of the fixes, as a lead.
- **Shows:** a part is run again after the others have ended, and is killed. A file of its share is then written again with the same size, and that part does not begin. The other exits with 0, and 41 of 42 mentions are stored. Running the killed part again sends the file.
- **Cause:** only the note of a part's end has [the times of its files](late-part-of-yesterday-hides-a-file.md). A killed run looks like one that is still sending.
- **Fix:** a part's note says when it listed its files, and stands for no share with a local file that was written later.
- **Cost:** a share is sent twice if a copy of the folder was made after another part began, or if its files' times lie ahead of that part's clock. A file that is put in place with an older time and the same size still passes, after a killed run.
- **Rejected, on paper:** with the times in every note, parts that run together on copies of a folder would each send all of it. A checksum of the contents has every part read the whole folder. [In S3 the ETags do it](ended-base-part-hides-a-file.md). Heartbeats of the parts would do, and were not tried.
- **Test:** `killed-part-hides-a-rewritten-file`, which failed before.
