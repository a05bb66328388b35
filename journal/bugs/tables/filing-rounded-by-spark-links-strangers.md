# A filing's id that Java had rounded linked strangers

**Found by** the tester of clients and connectors.

**It showed** as `1.1931252100012346E17`: twelve filings became one.

**Cause.** The check for rounded ids knew only a spreadsheet's spelling, with a plus.

**Fix.** It also refuses Java's, from an exponent of 16.

**Test.** The case of this name.
