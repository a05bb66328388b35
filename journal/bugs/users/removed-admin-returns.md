# A removed administrator could let themselves in again

**How it showed.** `removed-admin-returns`: Eve sent the heads of two requests, was removed, and then sent the bodies.

**Cause.** Rights were checked at a request's head only.

**Fix.** They are checked again when a body is complete, before each audited change, and for each part of a download. A change of users is checked against the very table that it replaces.

**Test.** `UsersTest`: `aRequestWhoseBodyIsHeldBackDoesNotOutliveItsSendersRights`, `aDownloadEndsWithItsToken`.

**Cost.** A download with a personal or shared token breaks off if its node is out of touch with ZooKeeper for over 5 s. `coref export` fetches it again.
