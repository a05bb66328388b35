/**
 * Takes copies of a service and puts them back: {@link ExportClient}, {@link BackupClient} and
 * {@link RestoreClient}.
 */
package coref.client.backup;
