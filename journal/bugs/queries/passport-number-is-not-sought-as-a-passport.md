# An identifier was sought only under the row's own key

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** A table's `passportNumber` found none of a list's `passport`.

**Cause.** The key is part of a value's term.

**Fix.** An identifier of six characters or more under any key but `identifier` has a second term without its key, which a screening seeks beside that of `identifier`. It costs one more posting and seven bytes of the profile for each such value.

**Test.** The case `passport-number-is-not-sought-as-a-passport`, and the case `cut-screening-says-so`.
