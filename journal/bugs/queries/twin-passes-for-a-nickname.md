# A twin whose name is a nickname of the other's is a match

**Open. Found by** an independent test of the queries.

**How it shows.** Anna is stored. A row for her twin Ann, with their family name, birth date and address, is an automatic match.

**Cause.** `nicknames.txt` lists the two names together, and `TwinNames` takes a nickname for the same given name, as the manual says.

**Why no rule can tell.** The twin's row is, byte for byte, the row of an Anna who is called Ann. Any rule gives both one answer. Two narrower rules were weighed against the list, and not built:

- Refusing listed names that are a letter apart also refuses Sara for Sarah, Jon for John, Philip for Phillip and Mohamed for Mohammed.
- Refusing two names that `given-names.txt` keeps apart misses this pair, since it has Ann and Anna as forms of one name.

One person under two such forms is likely far more usual than twins who are named so.

**Test.** The case `twin-passes-for-a-nickname`, which is expected to fail.
