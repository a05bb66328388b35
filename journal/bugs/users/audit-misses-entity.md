# A reader could open an entity without `audit --about` showing it

**How it showed.** `audit-misses-entity`: by a padded id, or a retired one. A read by mention did not name the entity either.

**Cause.** The entry had only the path as typed.

**Fix.** It also has the entities of the answer: for an entity, a mention and an explanation.

**Test.** `UsersTest.aLoggedReadNamesTheEntityHoweverItWasAskedFor`.

**Cost.** With logging on, those answers are parsed once more.
