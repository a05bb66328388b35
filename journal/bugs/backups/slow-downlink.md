# An export never ended over a slow link

- **Showed:** `slow-downlink`, found by a tester of the clients. It said that the service "was silent for 20 s" while a page of the trail was arriving.
- **Cause:** only bytes that went to a file counted as progress.
- **Fix:** all received bytes do.
- **Test:** `ClientTest.anAnswerThatKeepsComingIsNotTakenForSilence`.
- **Cost:** none.
