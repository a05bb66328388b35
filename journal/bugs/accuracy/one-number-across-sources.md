# Two companies that share only an identifier are merged

**How it showed.** `cases/accuracy/one-number-across-sources`, after a find by a tester of [the fix for renamed companies](renamed-across-sources.md). One company had 40 filings in a noisy list, and another had 8 in a clean one.
They shared only a number, and 4 of 6 such pairs were merged, where before that fix none was. Within one source, every version merges them.

**Cause.** An identifier that two names both repeat pays for their difference. That is what joins a renamed company, and since that fix it holds across sources too.

## Mended across sources

The section below found that no rate of the credit parts the strangers and joins the renamed. It also found that a second value in common would, and rejected that on the word of our own generator.
But a false merge is the harmful error, and two registers really do give one number to two companies. So `Corroboration` now counts a few facts of each identified mention by source, and a source that shares none with another
gives back all that the identifier earned between them. The case went from 19 of 40 pairs joined to 0, and `renamed-across-sources` still joins 20 of 20. B-cubed F1 of the generated sets did not move.

Capping the credit at what the names' conflict costs would have needed no new counts. It was not built: an entity with one name in two sources would have had credit to spare, for any sister company at its address.

The facts take three or four bytes each, up to about eight for a mention, and only where several sources have identifiers. A company that was renamed and has moved between two sources now stays in two parts.
Within one source the rule stays, as the rest of this entry describes.

## Two feeds with the same keys

Sources were told by their keys alone, so two registers with the same columns were one source even under `--source`. The eight commonest beginnings of ids now have a bit each in the layout, which is kept only if it shows more sources.
Each feed still has to keep to its own names, so that the daily parts of one register stay together. In two feeds of 500 companies each, with 40 pairs of strangers that share a number, 23 pairs were joined before and none after (one run).

The first attempt found no second source: two bits explain 0.69 nats for each mention, and a split has to explain 2 for each of the smaller side. A split between feeds is now exempt from that.
A feed that the fit has not seen is taken for the largest with its keys. Otherwise each new name of a source would have cost a refit. Two lists that repeat no name are still one source.

## Given up

We tried two cheaper credits across sources (`CostsBySource.creditAcrossSources`). The pairs had 40 and 8, 12 and 12, or 40 and 40 filings, with one side in a list with 25% errors and the other in a clean one. Of 120 pairs of each kind, on two seeds:

| the credit across two sources | joined, sharing only the identifier (wrong) | joined, renamed at one address (right) |
| --- | --- | --- |
| at the higher of their rates, as now | 64 | 120 |
| at the lower | 40 | 80 |
| none, as before that fix | 0 | 0 |

Each parts strangers only at those sizes at which it parts every renamed company too. The first column is lower only because the search does not try every pair whose names have no initials in common. Within the clean list, all three join 33 of 60 such strangers.

Asking for a second value in common would tell these two columns apart. But the first column is also, byte for byte, what a company files that was renamed and has moved, so no model can get both right.
And that is the likelier reading. In the ordinary and the mixed generated corpus of 200,000, 28 pairs of company names with different first words each repeat a true identifier and share no address, postcode, phone, email or associate.
All 28 are one company, and all are joined today. That says what our generator assumes; fec_committees and ofac_sanctions have no identifiers to check it with.

So the rule stays. A source whose numbers are another register's can give them under a key of their own, and the case's control shows that the pairs then stay apart.

## A single filing: given up too

A developer noticed that one filing of a stranger is enough. Beside 10,000 generated mentions, companies with 3, 8 or 40 filings each got one more, with their identifier under an unrelated name.
It joined 34 of 72 in `resolve` and in a service without the idle search. The model favoured each join that we looked at, by 13 to 71 nats; the search does not try names with no initial in common.

No fix is possible, since that is byte for byte a company's first filing under a new name. And again that is the likelier reading. In the ordinary generated million, 84 filings have a company's identifier under a name that
begins unlike all others with that number, and have none of their addresses, postcodes, phones, emails or lists of associates. All 84 are that company's, and all are joined. This too says only what our generator assumes.

Its test, `ModelTest.aStrangersOneFilingStillJoinsTheOwnerOfItsIdentifier`, records that.
