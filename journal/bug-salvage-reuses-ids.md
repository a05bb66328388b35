# After a salvage or a restore, ids that had been served named other people

Also `ids-after-a-restore`.

**Cause.** Namesakes share 2^18 short ids. An id is refused only if the tables know it, and those of a lost segment, or from after an export, are unknown.

**Fix.** Once a service has been salvaged or restored, new ids are long, with 47 random bits among namesakes. A restore also draws a random salt, since its epochs may repeat the seeds of the old service.

**Test.** `SalvageTest.assertThatSendingAgainMendsIt`, which several tests call.

**Cost.** Such an id takes about three more bytes in each row that names it. Two restores of one export give new entities different ids.
