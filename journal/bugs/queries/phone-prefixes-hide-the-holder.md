# Some prefixes hid a phone number

**Found by** an independent test of the answers.

**How it showed.** +370 612 34567 missed 8 612 34567, and seven digits that begin with 0 missed their number.

**Cause.** `PhoneNumber` knew few prefixes, and took any leading zero for one.

**Fix.** The last seven digits always stay, and more prefixes for calls abroad are known. A trunk prefix that elsewhere begins a number is not stripped: the international number has that spelling as a further form.

**Test.** The case `phone-prefixes-hide-the-holder`.
