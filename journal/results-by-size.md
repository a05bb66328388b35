# Ordering any number of results by size

**The problem.** The manual promises results by score, and then by size. A posting list knows how many of an entity's mentions have its name or value, and only the entity's home knows its size.
So [each page read the sizes of a whole tie](one-reader-for-each-value.md#the-order-of-pages), up to 300 and then 5,000 of them. `thousands-of-results-not-by-size` put a company of 30 mentions behind 6,000 of two.

Only the last option was built. The others were ruled out on paper.

| option | why not |
| --- | --- |
| Read the whole tie, and keep the best | A name with a million bearers would cost a million reads for each page. `SearchPagesTest` allows 11 requests for 10,000 holders |
| Put the size into every posting | Each new mention would rewrite all the lists of its entity. A home does not even know them, beyond 16 names or 192 terms |
| Put a rounded size into every posting | The same, less often, and a page would still read a whole class of sizes |
| Index each home's own entities by name and size | Each search would ask every shard |
| **Keep a copy by size of the long lists only** | Chosen |

**How it works.** A list of up to 128 entities is sorted when it is read. A longer one passes its changes on to the homes, which keep a row of the long lists that have each entity.
When an entity's size changes, its home tells just those. The copy is an ordinary `PostingList`, whose counts are sizes. `SizeIndex` has all of this.

**What it replaced.** `ResultOrder`, its two numbers in the cursor, and the rule that a narrowed search ranks only the first 1,024 of a long list.
A page now also reads all similar names of one score together. They came 32 at a time, so the largest entity could lie in a later batch.

**A mistake on the way.** The further exchange first came between the two stages that note the sides of a merge, so their messages were lost. `random-histories` showed it on seed 7.
`SearchPagesTest.aMergeOnALongList...` tests it.

**The cost.** It was not timed.

- A long list is stored twice, and each of its entities has one more short row.
- A pass that touches a long list, or resizes one of its entities, takes one more exchange.
- A search for a bare surname may match 2,000 names with one score, and reads a size for each entity on the short lists among them.
- Entities of equal size come by a hash of their id, and no longer by the id.
- The query index is built again at the upgrade.

Reconciliation and screening still take their candidates by matching mentions.
