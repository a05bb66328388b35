# A birth year of two digits passed for the day

**Found by** a check of [the fix for dates in parts](birth-date-as-a-struct-is-ignored.md). The commit does not say whose.

**How it showed.** `dob_year` 09, `dob_month` 4 and `dob_day` 7 became the birth date `09-4-7`, in which the year is read as a day.

**Cause.** `AttributeParts` joined the parts as they were written, so what each had been was lost.

**Fix.** The year gets its century before the date is read.

**Test.** A row of `AttributePartsTest`.

**Cost.** The model's format was raised, together with other changes.
