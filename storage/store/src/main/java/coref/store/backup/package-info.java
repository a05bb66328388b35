/**
 * A service's backup in a folder or in S3. A {@link Backup} is a set of files that never change:
 * segments, manifests, pieces of the log, and the users with the audit trail. The {@link
 * BackupCatalog} is written after all that it names, so an interrupted backup leaves the earlier
 * ones whole. See docs/backup.md.
 */
package coref.store.backup;
