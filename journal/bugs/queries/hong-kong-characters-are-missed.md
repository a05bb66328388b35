# Hong Kong's characters were not found by their simplified forms

**Found by** an independent test of the fixes to search.

**How it showed.** 汇丰 did not find 滙豐, nor 卫理道 衞理道.

**Cause.** Since [values are compared by their characters](narrowing-finds-another-province.md), they depend on ICU to simplify them. It leaves some regional forms as they are.

**Fix.** About 90 regional forms, listed by a model, were tried with ICU. `character-variants.txt` now has the 16 that it left unchanged. A rarer variant may still be missing.

**Test.** The case `hong-kong-characters-are-missed`, and `AttributeTermsTest`.

**Cost.** The model reads the same list, so it too takes these variants in names for one character. Its accuracy was not measured again.
