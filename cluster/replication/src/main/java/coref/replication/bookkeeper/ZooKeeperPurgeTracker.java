package coref.replication.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.PurgeTracker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The counts of erasures as znodes. A count of requests is the version of its znode, so that they
 * never contend. The erasures that came in bulk are added up in the data of the root.
 */
public final class ZooKeeperPurgeTracker implements PurgeTracker {
  /** The last purge that the shared storage has finished: no blob before its epoch is needed. */
  public record Collected(long erasures, long epoch) {
    static Collected fromBytes(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return in.hasMore() ? new Collected(in.varint(), in.varint()) : new Collected(0, 0);
    }
  }

  private static final String ROOT = "/coref/purge";
  private static final String ERASURE_REQUESTS = ROOT + "/erasure-requests";
  private static final String PURGE_REQUESTS = ROOT + "/purge-requests";
  private static final String COLLECTED = ROOT + "/collected";

  /** Unlike a member's, a node's znode stays while it is away, however long that is. */
  private static final String NODES = ROOT + "/nodes";

  /** Where each id was last used. */
  private static final String ADDRESSES = ROOT + "/addresses";

  static final List<String> ZNODES =
      List.of(ROOT, ERASURE_REQUESTS, PURGE_REQUESTS, COLLECTED, NODES);

  private static final int BATCH_SIZE = 256;
  private static final byte[] EMPTY = {};

  private final Callable<LedgerClient> ledgers;

  public ZooKeeperPurgeTracker(Callable<LedgerClient> ledgers) {
    this.ledgers = ledgers;
  }

  @Override
  public void countErasureRequests(int erasures) throws IOException {
    if (erasures == 1) {
      count(ERASURE_REQUESTS);
    } else {
      ZooKeeperClients.callRepeatable(() -> addToBulk(erasures));
    }
  }

  private long addToBulk(int erasures) throws Exception {
    while (true) {
      Stat stat = new Stat();
      long sum = bulkIn(session().getData(ROOT, false, stat)) + erasures;
      byte[] data = new ByteWriter().varint(sum).toBytes();
      try {
        ledgers.call().commitOnThreeDisks(Op.setData(ROOT, data, stat.getVersion()));
        return sum;
      } catch (IOException e) {
        if (!(e.getCause() instanceof KeeperException.BadVersionException)) {
          throw e;
        }
      }
    }
  }

  private static long bulkIn(byte[] root) {
    return root == null || root.length == 0 ? 0 : new ByteReader(root).varint();
  }

  @Override
  public long erasureRequests() throws IOException {
    List<OpResult> read =
        ZooKeeperClients.call(
            () -> session().multi(List.of(Op.getData(ERASURE_REQUESTS), Op.getData(ROOT))));
    if (read.get(0) instanceof OpResult.GetDataResult single
        && read.get(1) instanceof OpResult.GetDataResult bulk) {
      return single.getStat().getVersion() + bulkIn(bulk.getData());
    }
    throw new IOException("ZooKeeper has no count of erasures under " + ROOT);
  }

  @Override
  public void requestPurge() throws IOException {
    count(PURGE_REQUESTS);
  }

  /** A request may be counted twice, as it is if its client repeats it. */
  private void count(String requests) throws IOException {
    ZooKeeperClients.callRepeatable(
        () -> {
          ledgers.call().commitOnThreeDisks(Op.setData(requests, EMPTY, -1));
          return null;
        });
  }

  @Override
  public long purgeRequests() throws IOException {
    return ZooKeeperClients.call(() -> session().exists(PURGE_REQUESTS, false)).getVersion();
  }

  /**
   * Any distributor's report is true, so a deposed one may write it, but must not lower the count.
   */
  @Override
  public void markCollected(ErasureState state) throws IOException {
    Stat stat = new Stat();
    if (readCollected(stat).erasures() < state.rewritten()) {
      byte[] next =
          new ByteWriter().varint(state.rewritten()).varint(state.rewrittenEpoch()).toBytes();
      ZooKeeperClients.call(() -> session().setData(COLLECTED, next, stat.getVersion()));
    }
  }

  @Override
  public long collected() throws IOException {
    return lastCollected().erasures();
  }

  /** It may lag. Later reads of the session see the ledgers that were deleted for it as deleted. */
  public Collected lastCollected() throws IOException {
    return readCollected(new Stat());
  }

  private Collected readCollected(Stat stat) throws IOException {
    return Collected.fromBytes(
        ZooKeeperClients.call(() -> session().getData(COLLECTED, false, stat)));
  }

  @Override
  public SortedMap<String, Long> purgedByNode() throws IOException {
    ZooKeeperClients.call(() -> session().multi(List.of(Op.check(ROOT, -1))));
    List<String> nodes = nodes();
    List<OpResult> results =
        ZooKeeperClients.readAll(
            session(), nodes.stream().map(node -> Op.getData(znodeOf(node))).toList(), BATCH_SIZE);
    SortedMap<String, Long> purged = new TreeMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      if (results.get(i) instanceof OpResult.GetDataResult znode) {
        purged.put(nodes.get(i), new ByteReader(znode.getData()).varint());
      }
    }
    return purged;
  }

  /** The id of each node that has ever run, unless an operator has said that its disk is gone. */
  List<String> nodes() throws IOException {
    return ZooKeeperClients.call(() -> session().getChildren(NODES, false));
  }

  /** Where those nodes last ran, as far as that is recorded. */
  public List<NodeAddress> addresses() throws IOException {
    List<String> nodes = nodes();
    List<OpResult> results =
        ZooKeeperClients.readAll(
            session(),
            nodes.stream().map(node -> Op.getData(ADDRESSES + "/" + node)).toList(),
            BATCH_SIZE);
    List<NodeAddress> addresses = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      if (results.get(i) instanceof OpResult.GetDataResult znode) {
        addresses.add(NodeAddress.parse(new String(znode.getData(), UTF_8)));
      } else if (nodes.get(i).contains("@")) {
        addresses.add(NodeAddress.parse(nodes.get(i).split("@", -1)[1]));
      }
    }
    return addresses;
  }

  /**
   * Call it before a node confirms anything. If its id was last used at another address, the disk
   * there is another: purges go on waiting for that, as {@code ID@ADDRESS}.
   */
  public void claim(String node, NodeAddress address) throws IOException {
    String znode = ADDRESSES + "/" + node;
    byte[] own = address.toString().getBytes(UTF_8);
    ZooKeeperClients.call(
        () -> {
          LedgerClient.createIfAbsent(session(), ADDRESSES, EMPTY);
          LedgerClient.createIfAbsent(session(), znode, own);
          byte[] last = session().getData(znode, false, null);
          if (!Arrays.equals(last, own)) {
            SortedMap<String, Long> purged = purgedByNode();
            if (!MembershipCache.isLive(session(), node, address)) {
              throw new IOException("The id " + node + " is another node's");
            }
            if (purged.containsKey(node)) {
              confirm(node + "@" + new String(last, UTF_8), purged.get(node));
            }
            confirm(node, 0);
            if (purged.containsKey(node + "@" + address)) {
              forgetNode(node + "@" + address);
            }
            session().setData(znode, own, -1);
          }
          return null;
        });
  }

  /** Records how many erasures have left a node's disk. An old disk may lower that. */
  public void confirm(String node, long erasures) throws IOException {
    byte[] count = new ByteWriter().varint(erasures).toBytes();
    ZooKeeperClients.call(
        () -> {
          try {
            if (!Arrays.equals(count, session().getData(znodeOf(node), false, null))) {
              session().setData(znodeOf(node), count, -1);
            }
          } catch (KeeperException.NoNodeException e) {
            LedgerClient.createIfAbsent(session(), znodeOf(node), count);
          }
          return null;
        });
  }

  /** A node that runs after all enters itself again. */
  @Override
  public void forgetNode(String node) throws IOException {
    ZooKeeperClients.call(() -> session().multi(List.of(Op.delete(znodeOf(node), -1))));
  }

  private static String znodeOf(String node) {
    return NODES + "/" + node;
  }

  private ZooKeeper session() throws IOException {
    return ZooKeeperClients.call(ledgers).zooKeeper();
  }
}
