# A profile showed one phone number as two

**Found by** an independent test of the answers.

**How it showed.** +44 113 496 0123 and 0113 496 0123 were counted apart.

**Cause.** The profile compared all digits.

**Fix.** `PhoneGroups` compares them as a search does.

**Test.** The case `profile-splits-one-phone`.
