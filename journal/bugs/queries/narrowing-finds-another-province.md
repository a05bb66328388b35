# A Chinese value found all that sound the same

**Found by** an independent test of the answers.

**How it showed.** A search narrowed by 陕西 found a person in 山西. Profiles used the same form of a value.

**Cause.** `AttributeValue` compared only the romanization.

**Fix.** A value with Chinese characters or Hangul is indexed and sought with its characters, simplified. It is also indexed by its sound, which only Latin letters seek.

**Test.** The case `narrowing-finds-another-province`, and `AttributeTermsTest`.

**Cost.** One more term for each such value. The index is built again at the upgrade. It caused [a bug of its own](characters-miss-latin-letters.md).
