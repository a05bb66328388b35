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
 * @param full whether it should be given no more shards
 * @param withoutRoom wanted files that it lacks, and has no room for
 */
public record ReplicaReport(
    long term,
    long digest,
    List<Long> strays,
    List<Long> unobtainable,
    boolean awaitsDiscard,
    boolean full,
    List<Long> withoutRoom) {

  /** From a node that has no lists to compare its folder with. */
  public static ReplicaReport empty(long term) {
    return new ReplicaReport(term, 0, List.of(), List.of(), false, false, List.of());
  }

  ByteWriter writeTo(ByteWriter out) {
    WireLists.writeIds(out.fixed64(term).fixed64(digest), strays);
    WireLists.writeIds(out, unobtainable).varint(awaitsDiscard ? 1 : 0);
    return WireLists.writeIds(out.varint(full ? 1 : 0), withoutRoom);
  }

  static ReplicaReport read(ByteReader in) {
    return new ReplicaReport(
        in.fixed64(),
        in.fixed64(),
        WireLists.readIds(in),
        WireLists.readIds(in),
        in.varint() > 0,
        in.varint() > 0,
        WireLists.readIds(in));
  }
}
