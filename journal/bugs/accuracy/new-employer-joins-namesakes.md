# An employer that the fit had not seen joined namesakes

**Found by** the testers' report on the fixes for screening and merges.

**How it showed.** A staff list arrived after the fit, and over 200 of its 300 people with one name became one entity. Loaded with the base, at most 2 did.

**Cause.** Between fits, only names, identifiers and contacts were counted by their bearers. Counting `org` too changed nothing at first: a value needed 12 bearers in a sample of 16, and namesakes without birth dates look like one bearer. That missed a third of the addresses with so many namesakes too.

**Fix.** `org` is counted as a contact is, and its words weigh no more than the whole. A contact needs only 8 bearers: one that is listed wrongly weighs by its count, much as after a fit. The worst entity has 2 people on three seeds.
B-cubed F1 went from .892 to .890 on aminer, and stayed on fec, historical, ofac and `ordinary`. A mention with an `org` has six more bytes in the table of holders.

**Not mended.** Values under other keys still stay rare until the next fit. Counting all would cost those bytes, and a sketch, for every attribute.

**Test.** `namesakes-at-a-new-employer-merge`, `CrowdsTest`, `DetectCommonValuesStageTest`.
