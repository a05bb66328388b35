package coref.replication.bookkeeper.bookie;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Lists;
import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether ZooKeeper's tree continues the history that this bookie's disk has seen. Only such
 * a tree may be believed when it lacks a ledger.
 *
 * <p>The disk has a znode of its own, with one child whose name is a number. The bookie replaces
 * that child by the next, and keeps the number in a file. So another cluster's tree has no such
 * znode, an older one has a lower number, and one that has skipped transactions has two children.
 * Unlike with an epoch or a zxid, a wrong tree does not catch up by going on. Thread-safe.
 */
final class HistoryMark {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryMark.class);
  private static final String ROOT = "/coref/marks";
  private static final int BATCH_SIZE = 256;
  private static final byte[] EMPTY = {};

  private final LedgerClient ledgers;
  private final Path file;
  private final String znode;

  /** The last number that was on three voters' disks, or 0 before the first. */
  private long reached;

  private volatile boolean inDoubt;
  private final AtomicLong doubts = new AtomicLong();

  HistoryMark(NodeConfig node, LedgerClient ledgers) throws IOException {
    this.ledgers = ledgers;
    this.file = Bookies.folder(node).resolve("mark");
    String[] saved =
        DurableFiles.readChecked(file).orElse(UUID.randomUUID() + " 0").strip().split(" ", -1);
    this.znode = ROOT + "/" + saved[0];
    this.reached = Long.parseLong(saved[1]);
  }

  /** Whether the last tree that was asked is foreign, older or incomplete. */
  boolean inDoubt() {
    return inDoubt;
  }

  /** How often a doubt has begun. What was concluded from the tree before that has to be redone. */
  long doubts() {
    return doubts.get();
  }

  /** Fails unless the tree, as it is after a round of its quorum, continues this disk's history. */
  synchronized void check() throws IOException {
    LedgerZnodes.awaitQuorum(ledgers.zooKeeper());
    var unused = numberIn(read(List.of()).get(0));
  }

  /**
   * Leaves a new mark, once {@link #check} has passed. From then on no tree passes that lacks what
   * was committed before this call, such as the ledgers that this bookie has by now.
   */
  synchronized void advance() throws IOException {
    ZooKeeper session = ledgers.zooKeeper();
    long last = reached;
    List<OpResult> results = seemsUnchanged() ? tryReplace(last) : List.of();
    if (results.isEmpty()) {
      LedgerZnodes.awaitQuorum(session);
      last = numberIn(read(List.of()).get(0));
      List<Op> replacement = replacing(last);
      ZooKeeperClients.call(
          () -> {
            LedgerClient.createIfAbsent(session, ROOT, EMPTY);
            return session.multi(replacement);
          });
    }
    long replaced = last;
    ledgers.confirmDurable(
        ThreeDisks.barrierIn(results), () -> numberIn(read(List.of()).get(0)) > replaced);
    reached = last + 1;
    try {
      DurableFiles.replaceChecked(file, znode.substring(ROOT.length() + 1) + " " + reached + "\n");
    } catch (IOException e) {
      // A full disk must still be able to delete.
      LOG.warn("Could not save {}: {}", file, e.toString());
    }
  }

  /**
   * Whether this session's voter shows the very mark that this disk last left. That costs no
   * transaction, and proves nothing: the voter may lag.
   */
  synchronized boolean seemsUnchanged() throws IOException {
    return !inDoubt
        && (read(List.of()).get(0) instanceof OpResult.GetChildrenResult found
            ? found.getChildren().equals(List.of(Long.toString(reached)))
            : reached == 0);
  }

  /**
   * One transaction is the round of the quorum, the new mark and the barrier. A tree that lacks the
   * mark refuses it, and there are no results then.
   */
  private List<OpResult> tryReplace(long last) throws IOException {
    List<Op> changes = new ArrayList<>(replacing(last));
    changes.add(ThreeDisks.barrier());
    return ZooKeeperClients.call(
        () -> {
          try {
            return ledgers.zooKeeper().multi(changes);
          } catch (KeeperException.NoNodeException | KeeperException.NodeExistsException e) {
            return List.of();
          }
        });
  }

  private List<Op> replacing(long last) {
    return List.of(
        last == 0 ? create(znode) : Op.delete(znode + "/" + last, -1),
        create(znode + "/" + (last + 1)));
  }

  /** Those of the ledgers that are absent from a tree that shows the mark in the same answer. */
  synchronized List<Long> deletedAmong(List<Long> ids) throws IOException {
    List<Long> deleted = new ArrayList<>();
    for (List<Long> some : Lists.partition(ids, BATCH_SIZE)) {
      List<OpResult> results = read(some);
      var unused = numberIn(results.get(0));
      for (int i = 0; i < some.size(); i++) {
        if (results.get(i + 1) instanceof OpResult.ErrorResult error
            && error.getErr() == Code.NONODE.intValue()) {
          deleted.add(some.get(i));
        }
      }
    }
    return deleted;
  }

  private List<OpResult> read(List<Long> ids) throws IOException {
    List<Op> reads = new ArrayList<>(List.of(Op.getChildren(znode)));
    ids.forEach(id -> reads.add(Op.getData(LedgerZnodes.znodeOf(id))));
    return ZooKeeperClients.readAll(ledgers.zooKeeper(), reads, reads.size());
  }

  private long numberIn(OpResult result) throws IOException {
    List<String> marks =
        result instanceof OpResult.GetChildrenResult found ? found.getChildren() : List.of("0");
    Optional<Long> number =
        marks.stream().findAny().map(Long::valueOf).filter(n -> marks.size() == 1 && n >= reached);
    if (number.isEmpty() && !inDoubt) {
      inDoubt = true; // First, for whoever reads the two without the lock.
      doubts.incrementAndGet();
      LOG.error(
          "ZooKeeper's data is older than this bookie's, or another cluster's: it has the marks {},"
              + " and this disk has seen {}. Nothing is deleted until the right voters are back. To"
              + " give up what ZooKeeper has lost, stop the node, delete {}, and start it.",
          marks,
          reached,
          file);
    }
    inDoubt = number.isEmpty();
    return number.orElseThrow(() -> new IOException("ZooKeeper lacks this bookie's last mark"));
  }

  private static Op create(String path) {
    return Op.create(path, EMPTY, OPEN_ACL_UNSAFE, PERSISTENT);
  }
}
