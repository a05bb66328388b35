# One reader for each kind of value

A search used to turn each value into one term, which a stored value had to share. Independent tests found that this both missed holders and found strangers. Some sameness is not transitive: 496 0123 is the same as 0113 496 0123 and as 0114 496 0123, which differ. No single term can say that.

Now `AttributeValue` gives a value's indexed forms and its sought forms, and a `TermFilter` needs one sought form of each value. `PhoneNumber`, `EmailAddresses`, `StreetAddresses` and `DateValue` do the reading. The options below were reasoned about, and only the chosen ones were built.

## Phone numbers

| option | why not |
| --- | --- |
| A posting list for each ending | Seven lists for one, and an entity may be on several of them, which pages would have to filter |
| Compare the mentions' text after the look-up | It reads mentions, of which an entity may have millions |
| libphonenumber | It needs the country of a number without a prefix, which sources seldom give |

Chosen: one list for the last seven digits, and the endings as terms in the profile. The model still takes the last seven digits as evidence.

## Addresses

Abbreviating word by word misses "Northwest" for "North West". Two lists, for the plain and the written-out letters, would make the total of a common address inexact. So street words are abbreviated inside the joined letters. Doing so with directions was a mistake, since "North Ash Rd" equalled "Nash Rd". They are now written out.

A gap between two numbers counts unless they look like a postcode. The first rule took only whole words for numbers, and the property test showed that it missed "Apt13 - 17".

## Dates

An index that depends on the model would have to be rebuilt at each refit. Indexing both readings alike finds people by a date that is not theirs. So each reading is indexed under its layout's name, and the search takes the layouts from the model. The index does not know a mention's source, so if sources differ in their order, an ambiguous date is found by both readings.

## The order of pages

| option | why not |
| --- | --- |
| Keep each entity's size in its postings | Each new mention would rewrite all the lists of its entity |
| Order by matching mentions everywhere | The manual promises size |
| Read all sizes for each page | A name may have millions of bearers |

Chosen: the last, for up to 300 results of one score, which is as many profiles as a narrowed search already read for its total. Longer ties are ordered by matching mentions. An agent's address with 400 companies was enough to pass that bound, so it is now 5,000, as far as a total is counted. A list that is known to be longer is not read ahead. [A copy of the long lists](results-by-size.md) has since removed the bound.
