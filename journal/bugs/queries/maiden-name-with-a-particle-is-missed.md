# A maiden name of several words, or in mid-name, was missed

**Found by** an independent test of the fixes to search.

**How it showed.** "Anke Jansen" with the maiden name "de Vries" scored under 100 as "Anke de Vries", so a namesake hid her. So did "Edith (née Pellowe) Varnham" as "Edith Pellowe".

**Cause.** `DeclaredNames.written` took several words for a whole name, kept the particles of the married name, and took all that follows "née" for the maiden name.

**Fix.** Every maiden name replaces the married name with its particles. One of several words is indexed alone too, as it may be a whole name. Brackets with a maiden name are first moved behind the name. This is for search and screening: the model reads these names as before. Of a married name of two words without a particle, the first is kept, as a middle name is.

**Test.** The case `maiden-name-with-a-particle-is-missed`, and `SearchableNamesTest`.

**Cost.** One more posting for a maiden name of several words.

**A later form.** After a title, a given name still passed for a particle, so "Mrs Della Quint née Ford" became "Mrs Ford". Titles are now passed over, and `SearchableNamesTest` has that name.
