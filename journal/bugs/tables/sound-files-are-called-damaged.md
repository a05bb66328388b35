# Sound files were called damaged

**Found by** an independent test with ordinary files.

**How it showed.** Four files were refused with a false cause.

**Cause.** Every exception of the libraries was reported as damage.

**Fix.** A range that pandas keeps as a named index is read as a column. Strict Open XML, ISO cells and the older LZ4 are still refused, since the libraries cannot read them, but by name.

**Test.** `sound-files-are-called-damaged`.
