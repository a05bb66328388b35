# A comma between two phone numbers or e-mail addresses hid them

**Found by** an independent test of the answers.

**How it showed.** 20 of 20 searches for the first number, or for either address, found nobody.

**Cause.** Only a semicolon divided a value.

**Fix.** `AttributeValue.items` asks the readers of phone numbers and of e-mail addresses. An address of up to five parts is also indexed whole.

**Test.** The case `list-with-commas-hides-a-value`, and `AttributeTermsTest`.
