# A bound token could add to the filing of another source

**Found by** a review of the code, and then its case.

**How it showed.** A token that was bound to `crm` sent people with the `doc` `hr:f1`. All three ways to do so were acknowledged, so they were linked to the people of that filing.

**Cause.** Only the id of the mention was checked.

**Fix.** `RequestSource` also refuses a filing whose id has a colon, unless it begins with the token's source or is a web address. A filing without a colon belongs to no source, so `--shared-docs` still works.

**Test.** `bound-token-joins-another-filing`.

**Cost.** Sources are not registered, so `sec:0001` may be a source's filing too. Feeds that share such filings need a token that is not bound. So does a client of 0.2.0 that sends them, until it is upgraded.
