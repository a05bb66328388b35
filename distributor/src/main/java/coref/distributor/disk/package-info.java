/**
 * Keeps the disks from filling up. {@link Rations} shares out the free space between new mentions,
 * compaction and refits, and {@link Collector} deletes what no retained snapshot needs.
 */
package coref.distributor.disk;
