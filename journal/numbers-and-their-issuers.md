# A number with its issuer, and a number within a number

## The issuer

Danish and Czech companies both have eight digits. Senzing's format gives each number with its country, which the reader dropped, and 13 to 20 of 30 such pairs of strangers merged.

| where the issuer goes | why not |
| --- | --- |
| into the key, as `national_id_dk` | A model has 27 kinds of identifier, and each has to be learned. A search for `national_id` would miss it |
| before the number, as `DK12345678` | It passes for a typo of `CZ12345678`, and a search for the bare number misses it |
| **after it, in brackets** | Chosen. Any sender can write it, and a value without brackets costs one comparison more |

The code keeps the scope at its end. Blocking keys and the search index use the bare number, so a mention without an issuer still finds and joins it.

Equal digits of two issuers say nothing, and do not conflict, since "Deutschland" and "DE" are not known to be one issuer. Different digits conflict whoever issued them, as before: two companies of one name in two countries are two. Numbers of two types say nothing about each other, as those of two kinds do.

## The longer number

A Canadian tax account is the business's nine digits and "RC0001". It conflicted with the nine digits, and so split 20 of 20 companies that the name alone had joined. A SIRET, a Swedish or Dutch VAT number and an ABN are built alike.

A number of eleven digits or more now agrees with one of seven or more that begins or ends it, for the evidence of a labelled number. Two accounts under one stem agree too. The stem needs nine digits and the suffix has at most six characters, since China's codes begin with eight digits for the district.
Below eleven digits, serial numbers begin with each other too often. The last digits of such a long number no longer rule a pair out in `EntitySignature`, so a corpus of long numbers scores more pairs. We did not measure that.

Two SIRETs of one company still conflict, unless it also gives its SIREN: nothing tells them from neighbours in a series.
