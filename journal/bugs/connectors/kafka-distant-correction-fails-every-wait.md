# A correction far from its conflict failed every `--wait`

**Found by** a review of the limit of [40,000 strangers](kafka-outgrows-its-notes-of-strangers.md), whose remedy was a correction through the topic.

**How it showed.** A topic had two people under one id, and that id with a higher revision some 12,000 records later. The second run exited with 1 too. With 100 records between them, it exits with 0.

**Cause.** A higher revision is a correction if it was sent with the conflict. The service judged that for 10,000 mentions at a time, so it took a distant correction for an old revision.

**Fix.** The service also names the higher revisions among the mentions (`outranking`), and the client compares them over all of its receipts.

**Test.** `kafka-distant-correction-fails-every-wait`. A first form with one id held by chance, since receipts come in the order in which requests end.

**Cost.** One more lookup for a topic's records if the service has conflicts.
