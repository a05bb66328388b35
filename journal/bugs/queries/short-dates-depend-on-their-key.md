# Short dates depended on their key

**Found by** an independent test of the answers.

**How it showed.** Under `appointed_on`, 2018 missed 24/09/18. Under `case_no`, it found 3/2018. 1935 missed 04/19/35.

**Cause.** Only keys with "date" in them expected a date, any month and year was a date under every key, and 35 was always 2035.

**Fix.** Keys such as `appointed_on` and `member_since` expect a date too. Under other keys, 3/2018 is a reference. The years 28 to 39 are of either century, except in a birth date.

**Test.** The case `short-dates-depend-on-their-key`.
