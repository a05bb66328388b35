# A legal form in front lowered a name's score

**Found by** an independent test of the answers.

**How it showed.** "Volvo Aktiebolaget" missed "Aktiebolaget Volvo". "X Pte Ltd" scored 100 for "X Pty Ltd".

**Cause.** `NameWords` did not abbreviate a first word, and dropped the word before "Ltd".

**Fix.** It abbreviates in any place, and keeps Pty and Pvt. Pte equals Pvt, since both stand for Private.

**Test.** The case `legal-form-first-is-missed`.
