/**
 * A cluster's audit trail: the {@link RecentAuditRecords} in ZooKeeper, and the {@link
 * AuditArchives} of older ones.
 */
package coref.replication.audit;
