package coref.replication.replicas;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.List;

/**
 * A node's answer to its {@link ReplicaOrders}.
 *
 * @param term whose orders the node follows. If that is not the sender's, it has refused them
 * @param digest that of the lists of wanted files that it has, or 0
 * @param strays files that it holds and that are not in those lists, except for those of later
 *     epochs. There may be more
 * @param unobtainable files of the newest snapshot that it lacks, and that no source gave it
 * @param awaitsDiscard whether a purge or a drain waits for files of an unpublished epoch
 * @param spareShards how many more shards it has room for
 * @param withoutRoom wanted files that it lacks, and has no room for
 * @param fetching whether it lacks a wanted file that it has yet to try for
 */
public record ReplicaReport(
    long term,
    long digest,
    List<Long> strays,
    List<Long> unobtainable,
    boolean awaitsDiscard,
    int spareShards,
    List<Long> withoutRoom,
    boolean fetching) {

  /** From a node that has no lists to compare its folder with. */
  public static ReplicaReport empty(long term) {
    return new ReplicaReport(term, 0, List.of(), List.of(), false, 0, List.of(), false);
  }

  /** Whether it should be given no more shards. Only a report with a digest says so. */
  public boolean full() {
    return spareShards == 0;
  }

  ByteWriter writeTo(ByteWriter out) {
    WireLists.writeIds(out.fixed64(term).fixed64(digest), strays);
    WireLists.writeIds(out, unobtainable).varint(awaitsDiscard ? 1 : 0);
    return WireLists.writeIds(out.varint(spareShards), withoutRoom).varint(fetching ? 1 : 0);
  }

  static ReplicaReport read(ByteReader in) {
    return new ReplicaReport(
        in.fixed64(),
        in.fixed64(),
        WireLists.readIds(in),
        WireLists.readIds(in),
        in.varint() > 0,
        in.count(),
        WireLists.readIds(in),
        in.varint() > 0);
  }
}
