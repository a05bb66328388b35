# Lookalike letters, commas and provisional numbers

Three small misreadings, each with a case.

**`lookalike-letters-hide-a-name`.** A Latin c or p within a Cyrillic word was spelled as another sound, so the name was not found. `Homoglyphs` now puts a mixed word into one script before it is transliterated, by ICU's confusables.
The majority of its letters cannot choose the script, since most of "Tapаc" is Latin. The letters that have no lookalike do, first in the word and then around it. Mapping every text to its skeleton was rejected: Cyrillic would no longer match its Latin spelling.
A word that is wholly in one script stays as it is, or "HP" in a Russian name would become "nr". Only text that is not Latin takes this path.

**`alias-after-a-comma-is-missed`.** A comma is also a part of "Apex, Inc." and of "Lee, Ann". So the index takes an alias whole and by its commas. A legal form or a title stays with the item before it, and a person's two items are one name if either is a single word. The model still reads the whole.

**`provisional-number-is-a-match`.** A long label with a check letter, as in "Passport 4821A", and a remark after the number, as in "48214 (TBC)", passed for whole codes. Both are refused now. India's tax numbers have the shape of the first, and are told by their fourth letter.
`TMP-48213-A` may be a true series, and gets the cautious reading.
