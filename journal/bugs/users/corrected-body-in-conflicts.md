# The right `read` alone got a body that a revision had replaced

**How it showed.** `corrected-body-in-conflicts`: from `/v1/conflicts`, and from a snapshot's stream of conflicts.

**Cause.** A body that had lost a conflict stayed listed for every reader after its revision was corrected.

**Fix.** Both leave such conflicts out unless the caller also has `admin`, as `/superseded` demands.

**Test.** `UsersTest.aConflictOfAReplacedRevisionIsForAdministratorsOnly`.

**Cost.** An export without `admin` lacks them, as it lacks superseded revisions. One more field in a call between nodes.
