# Labels without brackets hid a value

**Found by** an independent test of the answers.

**How it showed.** "ann@example.org - work" and a phone number with "24/7" were not found by the bare value.

**Cause.** The readers took these labels for part of the value.

**Fix.** Words after a domain, usual words before an address, opening hours and ordinals are labels. Other words before an address still count, since they may be part of it.

**Test.** The case `other-labels-hide-the-holder`.
