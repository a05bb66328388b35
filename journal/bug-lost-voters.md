# `lost-voters` stayed in force, and could not help with two of four gone

**Cause.** The setting named addresses, and not a loss. And two voters of four are no quorum that could commit a change.

**Fix.** Once a named voter has been replaced or serves again, a node notes that, and the setting no longer applies to it (`LostVoters`). If two of four are named and silent, the survivors drop one of them from the list without a commit.
Each quorum of the three meets each quorum of the four, so the two lists cannot both serve.

**Test.** `twoOfFourGoOnByTheOperatorsWordWhichHoldsOnce`.

**Cost.** To declare an address lost a second time, the nodes must be started once without the setting. The two survivors answer queries; writes wait for a third voter.
