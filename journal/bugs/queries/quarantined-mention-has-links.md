# A quarantined mention's entity listed links

**Found by** a lead from a check of the promises.

**How it showed.** Its page listed the other parties of its filing, although that filing and their pages did not list it.

**Cause.** `Neighbours` took an entity's filings from its stored mentions, while the index has a placeholder for a quarantined one.

**Fix.** It has no filings.

**Test.** `LinkReaderTest.aQuarantinedMentionIsLinkedInNeitherDirection`.

**Cost.** One more read for the links of an entity of one mention.
