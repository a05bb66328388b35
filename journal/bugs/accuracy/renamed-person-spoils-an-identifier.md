# A renamed person's identifier passed for a placeholder

**Found by** a run of the cases on a new seed.

**How it showed.** With `SEED=21`, `former-name-in-two-sources` split 3 of 6 persons by their former name, though all filings had one identifier and birth date. Release 0.2.0 split 2 of 6.

**Cause.** The identifier weighed as a listed value in one source, which earns no credit for its repeats. The fit lists an identifier that three of its entities have, and counted the pieces of one person as such, unless one piece had 80% of the mentions.

**Fix.** `IdentifierOwners` also counts as one holder the pieces that share the whole birth date and a word of the name.

**Test.** `IdentifierOwnersTest`, and the case with that seed.
