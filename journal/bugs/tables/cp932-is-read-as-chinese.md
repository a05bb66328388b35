# `--encoding cp932` garbled Japanese

**Found by** an independent test of the fixes to input.

**How it showed.** With the Python package's Java, 1,500 of 1,500 ids were garbled, with exit 0. Before [ICU's encodings were added](slips-of-encodings-dates-and-profiles.md), the name was refused.

**Cause.** ICU answers that name with GBK. A full Java takes `cp874`, `cp932`, `cp949` and `cp950` for IBM's code pages.

**Fix.** These four name Windows' code pages, as they do in Python. Of Python's other names, ICU takes none for another encoding.

**Test.** The case.

**Cost.** None.
