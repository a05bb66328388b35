# A label before an identifier cleared its holder

**Found by** the testers' report on the fixes to screening and to crowds.

**How it showed.** A list had `IMO 9187629`, and a row had `9187629` under the same key and a new name. 100 of 100 such rows were cleared, and none was `incomplete`.

**Cause.** The index's term kept the label's letters, which the model ignores.

**Fix.** A number of six digits or more after a label, or after a VAT number's country, is also indexed and sought without it. That costs one more posting for each such value. One or two letters are a series, and stay part of the number.

**Not covered.** The tester also named a suffix (`123456782RC0001`), a country in round brackets, and lists with commas. This fix does not address them.

**Test.** The case `labelled-identifier-clears-a-listed-party`, and `RowValuesTest`.
