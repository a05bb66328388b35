# An erased party was served under a namesake's id

- **Found by:** the tester of the new rules for the record.
- **Showed:** a father and a son had one name, and the father was erased. A correction gave both a further attribute and other places. The father was served under the son's id, and the son was dropped, with exit 0.
- **Cause:** one other date of birth passes for a correction, and parties that have not moved chose first.
- **Fix:** while an erased party is not matched exactly, a stored party of the same name is matched only exactly too. The others of that name are withheld. Without an erasure, a namesake that keeps all stored attributes now chooses first.
- **Test:** `PartyNumberingTest`, `erased-namesake-takes-the-other-ones-id`.
- **Cost:** the living namesake leaves the snapshots until the line gives him his id, unless it repeats him or the erased party as they were.
