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
 * Who takes part in an attempt, and who runs each shard. The nodes are named by their places. The
 * first ones fill a grid, and are the <em>relays</em>. Orders go to the first node of each row, its
 * leader. Relayed mail goes along the sender's row and then down the recipient's column. The other
 * nodes are the <em>leaves</em>: each belongs to a row and a column, but passes nothing on.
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
  private final int keyParts;
  private final int columns;
  private final int rows;
  private final boolean onOneMachine;

  public View(
      Id id,
      List<PeerAddress> nodes,
      int rows,
      int[] runners,
      int keyParts,
      ExchangeSettings settings) {
    this.keyParts = keyParts;
    this.id = id;
    this.nodes = nodes;
    this.rows = rows;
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

  public IntStream shardsOf(int node) {
    return IntStream.range(0, runners.length).filter(shard -> runners[shard] == node);
  }

  public int rows() {
    return rows;
  }

  private int relays() {
    return rows * columns;
  }

  public int rowOf(int node) {
    return node < relays() ? node / columns : node % rows;
  }

  public int leader(int row) {
    return row * columns;
  }

  /** With its leaves. */
  public IntStream row(int row) {
    return IntStream.concat(
        IntStream.range(leader(row), leader(row + 1)),
        IntStream.iterate(relays() + row, leaf -> leaf < nodes.size(), leaf -> leaf + rows));
  }

  /** Whether all mail takes two hops. */
  public boolean relaysAll() {
    return nodes.size() > settings.directNodes();
  }

  /** Compression does not pay for one hop over a loopback. */
  boolean compresses() {
    return !onOneMachine || rows() > 1;
  }

  public int relay(int from, int to) {
    return leader(rowOf(from)) + to % columns;
  }

  /** The others that a node may call: its relays, and whom it passes on to. */
  public IntStream neighbours(int node) {
    BitSet called = new BitSet();
    for (int other = 0; other < nodes.size(); other++) {
      called.set(relay(node, other) == node ? other : relay(node, other));
    }
    if (node == leader(rowOf(node))) {
      row(rowOf(node)).forEach(called::set);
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
    if (node == leader(rowOf(node)) || nodes.size() == columns) {
      return Optional.empty();
    }
    int parent = node < relays() ? node - column + (column - 1) / CHILDREN : relay(node, node);
    return Optional.of(nodes.get(parent));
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
    return out.varint(keyParts).varint(rows).toBytes();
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
    int keyParts = in.count();
    return new View(id, nodes, in.count(), runners, keyParts, settings);
  }
}
