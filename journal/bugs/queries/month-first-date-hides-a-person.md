# A search by birth date missed 40% of a register that writes the month first

**Found by** an independent test of the answers.

**How it showed.** 243 of 600 people were missed by their birth date, and found by another. A filing date 04/09/19 was of 1919.

**Cause.** The index read every date with the day first, and with the century of a birth.

**Fix.** The index has each reading under the name of its layout, and a search asks for the layouts of the snapshot's model. Outside birth dates, a year of two digits is from 1940 to 2039.

**Test.** The case `month-first-date-hides-a-person`, and `AttributeTermsTest`.

**Cost.** Two more terms for an ambiguous date, or more if its year is short. The first search by date after a refit loads the model.
