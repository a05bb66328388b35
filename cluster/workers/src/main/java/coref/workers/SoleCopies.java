package coref.workers;

import coref.config.NodeAddress;
import coref.replication.replicas.BlobFile;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Keeps a shard's tasks on the node that has the only copy of its rebuilt tables, until those are
 * published. Any other node would fetch them all, and the disks have no room for a second copy. See
 * journal/bugs/disks/rebuild-runs-out-of-room.md.
 */
final class SoleCopies {
  private SoleCopies() {}

  /**
   * The holder that has most of those tables. If there are none, or no holder has any, all holders.
   *
   * @param published the last epoch that is
   * @param holders the nodes that have the shard's published files
   */
  static List<String> runners(
      List<Segment> stack,
      long published,
      List<String> holders,
      Function<NodeAddress, String> nameOf) {
    Map<String, Long> bytes = new HashMap<>();
    for (Segment segment : stack) {
      if (segment.family() != TableFamily.RECORD) {
        if (!BlobFile.isAfter(segment.blob(), published)) {
          return holders; // A rebuild keeps no derived file.
        }
        for (String node : segment.replicas()) {
          bytes.merge(nameOf.apply(NodeAddress.parse(node)), segment.bytes(), Long::sum);
        }
      }
    }
    return holders.stream()
        .filter(bytes::containsKey)
        .max(Comparator.comparing(bytes::get))
        .map(List::of)
        .orElse(holders);
  }
}
