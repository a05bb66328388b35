package coref.replication.replicas;

import coref.config.NodeAddress;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.List;
import java.util.Optional;

/**
 * What the distributor tells one node about its folder, every second or so.
 *
 * @param published an epoch that is known to be published
 * @param earlierTerm how the term ended that the node last reported
 * @param draining whether the node is to leave, and so takes no new files
 * @param epochIsLarge whether the epoch under way needs the nodes' processors, as a day's does
 */
public record ReplicaOrders(
    PlanStamp stamp,
    long published,
    TermEnd earlierTerm,
    boolean draining,
    Wanted wanted,
    Verdicts verdicts,
    boolean epochIsLarge) {

  /** The newest epoch when a term ended, or -1 if this history has no such term. */
  public record TermEnd(long term, long epoch) {}

  /**
   * The files that the node should hold.
   *
   * @param epoch the newest snapshot that the lists cover, or -1 while there are none
   * @param purged how many erasures the shared storage had been purged of when they were made
   * @param digest a hash of the lists
   * @param shards the lists, unless the node has reported that it has those with this digest
   */
  public record Wanted(long epoch, long purged, long digest, Optional<List<ShardFiles>> shards) {
    public static final Wanted UNKNOWN = new Wanted(-1, 0, 0, Optional.empty());
  }

  /**
   * The files of one shard.
   *
   * @param sources its owners, and the other nodes that have reported any of its files
   * @param current those that the newest snapshot needs
   * @param older those that only older snapshots name. They may have been lost and salvaged
   */
  public record ShardFiles(
      List<NodeAddress> sources, List<BlobFile> current, List<BlobFile> older) {}

  /**
   * Files that the node may delete once these owners have verified their copies.
   *
   * @param copies how many owners that takes at least
   */
  public record Surplus(List<NodeAddress> owners, int copies, List<Long> ids) {}

  /**
   * What is to become of the {@linkplain ReplicaReport#strays strays} of the node's last report.
   *
   * @param garbage no retained or future snapshot names them
   * @param spared nothing is known to need them, but that is not certain
   */
  public record Verdicts(List<Long> garbage, List<Surplus> surplus, List<Long> spared) {
    public static final Verdicts NONE = new Verdicts(List.of(), List.of(), List.of());
  }

  void writeTo(ByteWriter out) {
    stamp.writeTo(out).varint(published).fixed64(earlierTerm.term).signed(earlierTerm.epoch);
    out.varint(draining ? 1 : 0).signed(wanted.epoch).varint(wanted.purged).fixed64(wanted.digest);
    out.varint(wanted.shards.isPresent() ? 1 : 0);
    wanted.shards.ifPresent(shards -> WireLists.write(out, shards, shard -> write(shard, out)));
    WireLists.writeIds(out, verdicts.garbage);
    WireLists.write(
        out,
        verdicts.surplus,
        it -> WireLists.writeIds(WireLists.writeNodes(out, it.owners).varint(it.copies), it.ids));
    WireLists.writeIds(out, verdicts.spared).varint(epochIsLarge ? 1 : 0);
  }

  private static void write(ShardFiles shard, ByteWriter out) {
    WireLists.writeNodes(out, shard.sources);
    WireLists.write(out, shard.current, file -> file.writeTo(out));
    WireLists.write(out, shard.older, file -> file.writeTo(out));
  }

  static ReplicaOrders read(ByteReader in) {
    return new ReplicaOrders(
        PlanStamp.read(in),
        in.varint(),
        new TermEnd(in.fixed64(), in.signed()),
        in.varint() > 0,
        new Wanted(
            in.signed(),
            in.varint(),
            in.fixed64(),
            in.varint() > 0
                ? Optional.of(WireLists.read(in, () -> readShard(in)))
                : Optional.empty()),
        new Verdicts(
            WireLists.readIds(in),
            WireLists.read(
                in, () -> new Surplus(WireLists.readNodes(in), in.count(), WireLists.readIds(in))),
            WireLists.readIds(in)),
        in.varint() > 0);
  }

  private static ShardFiles readShard(ByteReader in) {
    return new ShardFiles(
        WireLists.readNodes(in),
        WireLists.read(in, () -> BlobFile.read(in)),
        WireLists.read(in, () -> BlobFile.read(in)));
  }
}
