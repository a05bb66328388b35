# A nickname in quotes, or a row of totals, refused a sound file

- **Showed:** independent tests of files. `1, "Bud" Ray` was "broken CSV", and a workbook's last row of formulas was a bad row.
- **Cause:** the parser takes any quote at the start of a value to enclose it. And every row with a formula had to make a mention.
- **Fix:** `QuotedWordReader` keeps the quotes of a value in which they pair up, and which goes on with a word after them. At first any text would do, so `"Ann";;` became a name. A row of only formulas that has neither an id nor a name is counted in a note, and not used.
- **Test:** `OrdinaryFilesTest`.
- **Cost:** one more pass over a CSV's text, which was not timed. `"Al "Bud" Ray, Jr"` has two readings, and stays refused. So does a row with a typed word such as "Total".
