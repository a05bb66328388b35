package coref.workers.protocol;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcClient.PeerAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Who takes part in an attempt, and who runs each shard. The nodes stand in a square grid, and are
 * named by their places in it. Orders go to the first node of each row, its leader. Relayed mail
 * goes along the sender's row and then down the recipient's column.
 */
public final class View {
  /**
   * The start of every message that belongs to a view.
   *
   * @param term the distributor's, which is greater than its predecessor's
   * @param version rises whenever a node leaves the attempt
   */
  public record Id(long term, long attempt, int version) {
    public static Id read(ByteReader in) {
      return new Id(in.varint(), in.fixed64(), in.count());
    }
  }

  private static final int CHILDREN = 4;

  public final Id id;
  public final List<PeerAddress> nodes;
  public final ExchangeSettings settings;
  private final int[] runners;
  private final int[] secondHolders;
  private final int keyParts;
  private final int columns;
  private final boolean onOneMachine;

  public View(
      Id id,
      List<PeerAddress> nodes,
      int[] runners,
      int[] secondHolders,
      int keyParts,
      ExchangeSettings settings) {
    this.keyParts = keyParts;
    this.secondHolders = secondHolders;
    this.id = id;
    this.nodes = nodes;
    this.runners = runners;
    this.settings = settings;
    columns = settings.columns(nodes.size());
    onOneMachine = nodes.stream().map(PeerAddress::host).distinct().count() == 1;
  }

  public int shards() {
    return runners.length;
  }

  public Sharding sharding() {
    return new Sharding(shards(), keyParts);
  }

  public int runner(int shard) {
    return runners[shard];
  }

  /** Another node that has the shard's files; or else its runner. */
  public int secondHolder(int shard) {
    return secondHolders[shard];
  }

  public IntStream shardsOf(int node) {
    return IntStream.range(0, runners.length).filter(shard -> runners[shard] == node);
  }

  public int rows() {
    return rowOf(nodes.size() - 1) + 1;
  }

  public int rowOf(int node) {
    return node / columns;
  }

  public int leader(int row) {
    return row * columns;
  }

  public IntStream row(int row) {
    return IntStream.range(leader(row), Math.min(nodes.size(), leader(row + 1)));
  }

  /** Whether all mail takes two hops. */
  public boolean relaysAll() {
    return nodes.size() > settings.directNodes();
  }

  /** Compression does not pay for one hop over a loopback. */
  boolean compresses() {
    return !onOneMachine || rows() > 1;
  }

  /** A short last row borrows the relays that it lacks from the row above. */
  public int relay(int from, int to) {
    int relay = leader(rowOf(from)) + to % columns;
    return relay < nodes.size() ? relay : relay - columns;
  }

  /** The others that a node may call: its row, its column, its relays, and its shards' holders. */
  public IntStream neighbours(int node) {
    BitSet called = new BitSet();
    for (int other = 0; other < nodes.size(); other++) {
      called.set(other % columns == node % columns ? other : relay(node, other));
    }
    for (int shard = 0; shard < runners.length; shard++) {
      if (runners[shard] == node || secondHolders[shard] == node) {
        called.set(runners[shard]);
        called.set(secondHolders[shard]);
      }
    }
    // Each node begins with its successor, so that they do not all call the same one first.
    return IntStream.range(1, nodes.size())
        .map(step -> (node + step) % nodes.size())
        .filter(called::get);
  }

  /**
   * Whom a node asks for a model. Each row is a tree below its leader, unless it is the only one.
   */
  public Optional<PeerAddress> parentInRow(int node) {
    int column = node % columns;
    return column == 0 || rows() == 1
        ? Optional.empty()
        : Optional.of(nodes.get(node - column + (column - 1) / CHILDREN));
  }

  /** Begins a message, with room for so many more bytes. */
  public ByteWriter message(int capacity) {
    return new ByteWriter(capacity + 40).varint(id.term).fixed64(id.attempt).varint(id.version);
  }

  public byte[] toBytes() {
    ByteWriter out = message(0);
    settings.writeTo(out);
    out.varint(nodes.size());
    nodes.forEach(node -> out.string(node.host()).varint(node.port()));
    out.varint(runners.length);
    IntStream.of(runners).forEach(out::varint);
    IntStream.of(secondHolders).forEach(out::varint);
    return out.varint(keyParts).toBytes();
  }

  public static View of(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Id id = Id.read(in);
    ExchangeSettings settings = ExchangeSettings.read(in);
    List<PeerAddress> nodes = new ArrayList<>();
    for (int left = in.items(); left > 0; left--) {
      nodes.add(new PeerAddress(in.internedString(), in.count()));
    }
    int[] runners = IntStream.range(0, in.items()).map(shard -> in.count()).toArray();
    int[] secondHolders = IntStream.of(runners).map(runner -> in.count()).toArray();
    return new View(id, nodes, runners, secondHolders, in.count(), settings);
  }
}
