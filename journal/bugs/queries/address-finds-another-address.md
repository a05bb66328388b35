# An address found another address

**Found by** an independent test of the answers.

**How it showed.** 12 Nash Road found 12 North Ash Road, and Apt 10, 123 found Apt 101, 23. 1200 Main Street missed 1,200 Main St.

**Cause.** Directions were cut to a letter before the words were joined. Two numbers were told from a postcode by their lengths alone.

**Fix.** Directions are written out. A flat's number begins no postcode, and a house's or a box's number may mark its thousands.

**Test.** The case `address-finds-another-address`.
