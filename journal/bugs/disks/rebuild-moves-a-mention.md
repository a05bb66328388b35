# A rebuild of a settled snapshot moved a mention

**Found by** one run of `two-copies-of-derived-tables` on a busy machine.

**It showed** when the load happened to end in an epoch of its own: one mention changed its entity in the rebuild's epoch. Pauses of 3 s between the requests repeat that.

**Cause.** The rebuild counted the probes that a settled snapshot carries as unsettled, so its epoch took them up.

**Fix.** A snapshot that was settled stays so.

**Test.** That case, but only where the cuts fall so. No test makes it certain yet.
