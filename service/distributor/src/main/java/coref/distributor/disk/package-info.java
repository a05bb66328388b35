/**
 * Keeps the disks from filling up. {@link DiskBudget} allocates the free space between new
 * mentions, compaction and refits, and {@link GarbageCollector} deletes what no retained snapshot
 * needs.
 */
package coref.distributor.disk;
