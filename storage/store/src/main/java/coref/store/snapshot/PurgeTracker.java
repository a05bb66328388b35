package coref.store.snapshot;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;

/** The durable counts by which erasures are followed from their request to the last disk. */
public interface PurgeTracker {
  /**
   * How many erasures may still have bytes on some disk.
   *
   * @param waitingFor the nodes that have yet to confirm a purge that the shared storage has
   *     finished
   * @param purged how many, counted from the first, have left every disk
   * @param failures how often in a row the next step of a purge has failed
   */
  record Pending(long erasures, List<String> waitingFor, long purged, int failures) {}

  /** Counts erasures that the log has confirmed, before they are acknowledged. Any node may. */
  void countErasureRequests(int erasures) throws IOException;

  /** How many were ever counted. It may lag. */
  long erasureRequests() throws IOException;

  /** Asks for a purge of all erasures that have been acknowledged. Any node may. */
  void requestPurge() throws IOException;

  /** How many purges were ever asked for. It may lag. */
  long purgeRequests() throws IOException;

  /**
   * Records that the log and the blobs hold nothing of the erasures that this state has rewritten.
   * Each node then removes what is left of them in its own files.
   */
  void markCollected(ErasureState state) throws IOException;

  /** How many erasures the last such call covered. It may lag. */
  long collected() throws IOException;

  /**
   * For each node that has ever run, how many erasures have left its disk. After this call, this
   * and all other reads see every write that completed before it.
   */
  SortedMap<String, Long> purgedByNode() throws IOException;

  /** Stops waiting for a node whose disk is destroyed. */
  void forgetNode(String node) throws IOException;

  /** The snapshot has to be read before the call. Then no acknowledged erasure is missed. */
  default Pending pending(ErasureState newest) throws IOException {
    SortedMap<String, Long> nodes = purgedByNode();
    long collected = Math.min(collected(), newest.rewritten());
    long purged = nodes.values().stream().reduce(collected, Math::min);
    long unpublished = Math.max(0, erasureRequests() - newest.requests());
    return new Pending(
        unpublished + newest.applied() - purged,
        nodes.keySet().stream().filter(node -> nodes.get(node) < collected).toList(),
        purged,
        newest.purgeFailures());
  }
}
