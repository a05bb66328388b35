# Lists of aliases used up the room of later names

**Found by** an independent test of the fixes.

**How it showed.** Of 50 aliases in 25 keys, each key's two separated by a bar, 43 were found. No release had this.

**Cause.** What a bar divides also counts whole, and each whole took one of the 64 places before the next key's names.

**Fix.** The wholes come after all single names.

**Test.** `whole-alias-lists-crowd-out-names`.

**Cost.** A name made of halves of two aliases can still find the entity, with a score of about 84.
