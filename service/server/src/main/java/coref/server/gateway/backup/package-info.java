/**
 * The requests by which an administrator has backups made and restored. The distributor does the
 * work.
 */
package coref.server.gateway.backup;
