# A list of identifiers contradicted its own items

- **Showed:** `list-of-identifiers`, found by a tester of the clients. Of 100 companies that filed with "A" and with "A; B", none was one entity. With no identifier in the second filing, all were.
- **Cause:** `Features` read the list as the one code "AB". Of a list of birth dates it read the first, or a mixture; of a list of genders nothing, so that a title decided.
- **Fix:** the items are read one by one, and repeats and blanks are dropped.
  - Up to 32 identifiers are one value, and eight are blocking keys. It agrees with any part of itself. Lists that merely overlap conflict, as before.
    At first they did not, and the fix's tester showed that namesakes then merge by a label beside their numbers (`lists-that-share-a-label`).
    To read them as any other list would have let namesakes with different lists merge.
  - Of several birth dates, the year or month that they share is the date. They are also a list like any other.
  - Both genders are none.
- **Test:** `ListsInSingleValuedFieldsTest`.
- **Cost:** `Model.FORMAT` is 30, so an upgrade fits a new model and rebuilds the derived tables. It moves no mention: a refit joins what was kept apart.
  The generated sets have no such lists, nor have fec_committees, ofac_sanctions, historical_50k, febrl3, patstat_companies and aminer_authors. The other sets were not looked at.

## Still open

Of birth dates in different years, the first counts, as before, and contradicts a filing that has another of them (`datesOfDifferentYearsStillContradictAllButTheFirst`).
Reading such a list as no date was tried. Its tester showed that 85 and 91 of 100 such people then merge with a namesake who is 30 years younger, against 8 (`two-birth-dates-merge-strangers`).
A date that is a set, as an identifier now is, has not been tried: blocking keys, signatures and the fit all read a date as one number.
