# "X c/o Y" joins two people

**How it showed.** A man, a woman, and a filing of "man c/o woman" at one address became one entity, at 20 of 20 addresses. All four words were one name, which was a longer form of both.

**Fix.** `ThirdParties` cuts a name at a marker that introduces somebody else. The rest is dropped: as an alias it would join the two again. Search has the name both whole and cut.

**Options.** Adding the markers to the pattern for aliases would have run that pattern on most long names. A table by a word's first two characters rules nearly every word out with one look-up.
Many markers are also words of companies' names: "Home Care of Texas", "Apex A/C Repair". In a company's name those count only after a legal form or punctuation, before a colon, or in small letters within a capitalized name. In a person's they count after two words.

**Left.** The list is mostly English, with the usual German, French and Dutch forms. It was written by a model.

**Tests.** `NameReadingTest`, and the case of this name.
