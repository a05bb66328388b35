# A key such as company_name found nobody

**Found by** an independent test of the answers.

**How it showed.** A search by the very key and value that were stored had no result.

**Cause.** The model joins `company_name` into `company`, and the index had only the joined key.

**Fix.** The index has both (`MentionAttributes.withParts`), at the cost of further terms for such attributes.

**Test.** The case `stored-key-finds-nobody`.
