/**
 * What a service does to its own backup: it claims the target, commits catalogs, copies the audit
 * trail, checks files, and deletes garbage. Begin at {@link BackupWriter}.
 */
package coref.store.backup.writing;
