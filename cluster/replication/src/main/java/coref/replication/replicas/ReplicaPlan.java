package coref.replication.replicas;

import coref.config.NodeAddress;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.store.snapshot.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The three <em>owners</em> of each shard, which should hold its files. The two that serve it come
 * first, and the third may be spared the {@linkplain DerivedCopies derived tables}. Writers and
 * readers may have an outdated plan, which costs only time: a file is deleted from a node only
 * after its owners have verified their copies.
 *
 * @param version rises with every change
 * @param nodes every member, and every owner
 * @param owners by shard. There are fewer than three only while a new cluster's nodes are starting
 * @param hasLedgers whether blobs from before the switch to this store may still be ledgers
 * @param full the nodes that are given no more shards. The next distributor goes on from them
 */
public record ReplicaPlan(
    long version,
    List<PlannedNode> nodes,
    List<List<NodeAddress>> owners,
    boolean hasLedgers,
    Set<NodeAddress> full,
    DerivedCopies derived) {

  /** A node as the distributor last saw it. */
  public record PlannedNode(NodeAddress address, String zone, boolean live, boolean draining) {
    public boolean takesFiles() {
      return live && !draining;
    }
  }

  /** What a cluster has before its first plan. */
  public static final ReplicaPlan NONE = new ReplicaPlan(0, List.of(), List.of(), true);

  /** With no full node. */
  public ReplicaPlan(
      long version, List<PlannedNode> nodes, List<List<NodeAddress>> owners, boolean hasLedgers) {
    this(version, nodes, owners, hasLedgers, Set.of());
  }

  /** With three copies of everything. */
  public ReplicaPlan(
      long version,
      List<PlannedNode> nodes,
      List<List<NodeAddress>> owners,
      boolean hasLedgers,
      Set<NodeAddress> full) {
    this(version, nodes, owners, hasLedgers, full, DerivedCopies.THREE);
  }

  public ReplicaPlan withVersion(long other) {
    return new ReplicaPlan(other, nodes, owners, hasLedgers, full, derived);
  }

  public ReplicaPlan with(DerivedCopies other) {
    return new ReplicaPlan(version, nodes, owners, hasLedgers, full, other);
  }

  /** The owners that should hold those of the shard's files that have so many copies. */
  public List<NodeAddress> keepers(int shard, int copies) {
    List<NodeAddress> all = owners.get(shard);
    return all.subList(0, Math.min(copies, all.size()));
  }

  public List<NodeAddress> keepersOf(Segment segment) {
    return keepers(shardOf(segment.firstKey()), derived.keptOf(segment.family()));
  }

  public int shards() {
    return owners.size();
  }

  public int shardOf(long key) {
    return new Sharding(shards()).shardOf(key);
  }

  /**
   * The shard whose owners also keep this blob, which is no segment. After a split it is a half of
   * the former one, and so begins with the same owners.
   */
  public int homeOf(long blob) {
    return shardOf(Sharding.key(Hashes.of(blob, 0)));
  }

  public List<NodeAddress> addresses() {
    return nodes.stream().map(PlannedNode::address).toList();
  }

  /** How many shards have two owners in one zone, and none in another that is up. */
  public long poorlySpreadShards() {
    Map<NodeAddress, String> zones = new HashMap<>();
    nodes.forEach(node -> zones.put(node.address, node.zone));
    long up =
        nodes.stream().filter(PlannedNode::takesFiles).map(PlannedNode::zone).distinct().count();
    return owners.stream()
        .filter(
            three -> three.stream().map(zones::get).distinct().count() < Math.min(up, three.size()))
        .count();
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(version);
    Map<NodeAddress, Integer> places = new HashMap<>();
    WireLists.write(
        out,
        nodes,
        node -> {
          places.put(node.address, places.size());
          out.string(node.address.toString()).string(node.zone);
          out.varint(node.live ? 1 : 0).varint(node.draining ? 1 : 0);
        });
    WireLists.write(
        out, owners, three -> WireLists.write(out, three, node -> out.varint(places.get(node))));
    out.varint(hasLedgers ? 1 : 0);
    WireLists.write(out, List.copyOf(full), node -> out.string(node.toString()));
    return out.varint(derived.kept()).varint(derived.written()).toBytes();
  }

  public static ReplicaPlan fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long version = in.varint();
    List<PlannedNode> nodes =
        WireLists.read(
            in,
            () ->
                new PlannedNode(
                    NodeAddress.parse(in.string()), in.string(), in.varint() > 0, in.varint() > 0));
    List<List<NodeAddress>> owners =
        WireLists.read(in, () -> WireLists.read(in, () -> nodes.get(in.count()).address));
    boolean hasLedgers = in.varint() > 0;
    List<NodeAddress> full =
        in.hasMore() ? WireLists.read(in, () -> NodeAddress.parse(in.string())) : List.of();
    DerivedCopies derived =
        in.hasMore() ? new DerivedCopies(in.count(), in.count()) : DerivedCopies.THREE;
    return new ReplicaPlan(version, nodes, owners, hasLedgers, Set.copyOf(full), derived);
  }
}
