# Erased text could stay in error messages and in temporary files

**How it showed.** By reading. A library's message, such as `For input string: "..."`, went to the logs and to the record of attempts. A killed `serve` left a model or an upload in the system's temporary folder.

**Cause.** No purge reaches either place.

**Fix.** A stage's failure that a library has thrown, or that is about bad input, keeps its class and its stack trace and loses its message. Our own messages name keys and tables, and no text.
`serve` writes its blobs inside its folder, and deletes unfinished ones when it starts. What an older version has left stays where it is.

**Test.** `ShardTaskTest`, and `LocalPrivacyTest.whatAKillLeavesOfABlobIsInTheFolderAndGoesAtTheNextStart`.

**Cost.** Such a failure is a little harder to diagnose.
