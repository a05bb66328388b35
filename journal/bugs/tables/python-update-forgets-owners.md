# An update of a register that the Python client sent dropped owners

**Found by** the testers' report on sources.

**It showed** with a delta of FollowTheMoney, and with a file of BODS that had only the new statement: the company lost its owner.

**Cause.** The client converts a file with the command's reader, but only `coref ingest` applied a delta, or compared BODS with what is stored.

**Fix.** The client refuses a delta. For BODS it fetches the stored mentions, and has `BodsHistoryCheck` judge them, which moved into the jar that the client ships.

**Cost.** A file of BODS needs the right `read`, and a second run of Java if any of its parties is stored.

**Test.** The case of this name.
