# A retried change of a watchlist undoes a later one

**Found by** the tester of clients and connectors.

**It showed** when an answer was lost: the retry removed an id that had been added since.

**Cause.** The retry gets a 409 from its own first try, and the clients then apply the change again.

**Fix.** **Open.** A client cannot tell its own change from another. The stored lists have to remember their last changes, so that a repeat gets a 200.

**Test.** The case of this name is expected to fail.
