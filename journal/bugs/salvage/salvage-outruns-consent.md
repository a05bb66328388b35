# A salvage gave up the data of a node that only restarted

**How it showed.** During `coref salvage --nodes-are-gone` another node was away for 90 s, and two segments that it held intact were given up.

**Cause.** The consent was a boolean, and the command gave it again each second, to whatever was listed then.

**Fix.** The consent names nodes, and covers no ledger that another node may have. The command sends the nodes that were listed when it started, and exits 2 if another is named.

**Test.** `DataLossTest.aConsentCoversOnlyTheNodesThatItNames`.

**Cost.** A consent that an older version stored has to be given again.
