# A posting list's first tail entry removed another list's

**Seen** in the third epoch of a load on 500 nodes, at 344 million mentions: "list ... has too few mentions of member ...". The same task failed on both of its nodes, so the epoch failed. No smaller run had shown it.

**The cause.** The lists of one value for people and for companies differ only in their keys' last bit, so their tails share rows. A list without a tail skipped the read of such a row, and then wrote its first tail entry over it.
That hits an entry with a chance of the other tail's length in 2^20. A search by that value then missed one entity, and the next change of that entity stopped the epoch.
We found it by reading. The failed list was that of an address with 209 people and companies, which fits; we did not look at its rows.

We had first suspected the short entity ids, a collision of hashes, and two recent changes to the segments.

**The fix.** The row is read whenever it may be written. `PostingListTest` fails without that. No release had this index: an upgrade builds it anew.
