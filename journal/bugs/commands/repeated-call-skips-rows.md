# Repeating a failed `ingest` of a frame left rows out

- **Showed:** `repeated-call-skips-rows`, found by a tester of the clients. 12,460 of 20,000 were stored, without an error.
- **Cause:** `frames.mentions` gave a generator, which the failed call had partly used up.
- **Fix:** a call that fails puts that iterator back where it was. The first fix began each loop at the first row, and so broke taking it in batches: a second tester showed that (`rows-taken-in-batches`). A caller's own generator cannot be rewound, and the guide says so.
- **Test:** `test_the_mentions_of_a_frame_can_be_sent_again` in `acceptance/test_client.py`.
- **Cost:** none.
