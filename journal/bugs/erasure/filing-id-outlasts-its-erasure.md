# A filing's id outlasted its erasure

**Found by** the testers' report on rights.

**How it showed.** The web address of an article stayed in the files and in a reader's export, as `ADDRESS##`.

**Cause.** A revision without numbered parties is noted as a withdrawal under that id. The note cannot be dropped, or a late lower revision would bring its parties back.

**Fix.** While a filing has no numbered party, the note lies under a hash of its id. The hash is not keyed, so whoever has the address can test for it. Notes of earlier versions stay in clear, and are still read. **Cost:** one more look-up for each filing's line.

**Test.** `filing-id-outlasts-its-erasure`.
