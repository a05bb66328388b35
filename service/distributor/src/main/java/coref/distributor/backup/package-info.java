/**
 * Makes and restores backups. The {@link BackupScheduler} runs beside the epochs, and a {@link
 * BackupRun} has each shard's node copy its files. A {@link BackupRestorer} fills an empty service.
 * journal/backups.md has the reasons.
 */
package coref.distributor.backup;
