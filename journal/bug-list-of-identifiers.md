# A list of identifiers contradicted its own items

- **Showed:** `list-of-identifiers`, found by a tester of the clients. Of 100 companies that filed with "A" and with "A; B", none was one entity. With no identifier in the second filing, all were.
- **Cause:** `Features` read the list as the one code "AB". Of a list of birth dates it read the first, or a mixture; of a list of genders nothing, so that a title decided.
- **Fix:** the items are read one by one, and repeats and blanks are dropped.
  - Up to 32 identifiers are one value, and eight are blocking keys. It agrees with any part of itself. Lists that merely overlap conflict, as before.
    At first they did not, and the fix's tester showed that namesakes then merge by a label beside their numbers (`lists-that-share-a-label`).
    To read them as any other list would have let namesakes with different lists merge.
  - Several birth dates are [a set of alternatives](#birth-dates). They are also a list like any other.
  - Both genders are none.
- **Test:** `ListsInSingleValuedFieldsTest`.
- **Cost:** `Model.FORMAT` is 30, so an upgrade fits a new model and rebuilds the derived tables. It moves no mention: a refit joins what was kept apart.
  The generated sets have no such lists, nor have fec_committees, ofac_sanctions, historical_50k, febrl3, patstat_companies and aminer_authors. The other sets were not looked at.

## Birth dates

At first the year or month that several dates share was the date, and of different years the first. That contradicted a filing with another of them, which stayed a known issue.
Reading such a list as no date was tried. Its tester showed that 85 and 91 of 100 such people then merge with a namesake who is 30 years younger, against 8 (`two-birth-dates-merge-strangers`).

Now up to 32 dates are one value, which says that one of them is true (`CodeComparison.compareAlternatives`). The closest counts, less the log of their number, and four have blocking keys.
The list is vaguer than each of its dates, as a year is. So the rule for vague values keeps it from joining two namesakes who each have one of them. Where the fit counts people, the first date stands for all.

Beside 10,000 generated mentions, a mention with only a generated person's name and these dates was joined to that person, of 60 each:

| its dates | before | now |
| --- | --- | --- |
| the person's, and then another | 60 | 60 |
| another year's, and then the person's | 3 | 60 |
| five of other years, and then the person's | 1 | 58 |
| another year, and then the person's year | 0 | 57 |
| another day of that year, and then the person's | 56 | 59 |
| wrong: one date, 30 years off | 3 | 3 |
| wrong: two such | 4 | 4 |
| wrong: eight such | 1 | 2 |
| wrong: two other days of that year, which may pass for typos | 52 | 24 |

Of 60 pairs of namesakes with a date each, a list of both joined none, before or now.

- **Test:** `ListsInSingleValuedFieldsTest`.
- **Cost:** `Model.FORMAT` is 31, with a rebuild as above. A mention with at most one date is read as before.
