/**
 * Which snapshot and which pieces of the log a restore to a given time takes from a backup. Begin
 * at {@link RestorePlan}.
 */
package coref.store.backup.timeline;
