package coref.replication.bookkeeper.naming;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerMetadataSerDe;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;

/**
 * Where ledgers' metadata lies in ZooKeeper: at {@code /ledgers/F<folder>/<id>}, with all streams
 * in one {@linkplain LedgerIds#folderOf folder}. The others have the blobs of earlier releases.
 */
public final class LedgerZnodes {
  public static final String ROOT = "/ledgers";

  /** Where BookKeeper registers the bookies. */
  public static final String BOOKIES = ROOT + "/available";

  public static final String FOLDER = "F";

  /** An answer has room for 700,000 names. */
  private static final int FOLDER_BATCH_SIZE = 4;

  /** For fewer of a folder's ledgers than this, asking for each costs less than a listing. */
  private static final int WORTH_LISTING = 8;

  private static final int LEDGER_BATCH_SIZE = 256;
  private static final int SYNC_TIMEOUT_SECONDS = 30;

  /** Takes one ledger's metadata after another. */
  public interface LedgerConsumer {
    void accept(LedgerMetadata ledger) throws IOException;
  }

  private LedgerZnodes() {}

  public static List<Long> listAll(ZooKeeper zooKeeper) throws IOException {
    sync(zooKeeper);
    return list(
        zooKeeper,
        ZooKeeperClients.call(() -> zooKeeper.getChildren(ROOT, false)).stream()
            .filter(name -> name.startsWith(FOLDER))
            .map(name -> Integer.valueOf(name.substring(FOLDER.length())))
            .toList());
  }

  /** Leaves out those of the ledgers that a cheap listing shows to exist. */
  public static List<Long> perhapsDeleted(ZooKeeper zooKeeper, List<Long> ids) throws IOException {
    List<Integer> folders =
        ids.stream().collect(groupingBy(LedgerIds::folderOf, counting())).entrySet().stream()
            .filter(folder -> folder.getValue() >= WORTH_LISTING)
            .map(Map.Entry::getKey)
            .toList();
    Set<Long> left = new HashSet<>(ids);
    forEachId(zooKeeper, folders, left::remove);
    return List.copyOf(left);
  }

  /** By the word of this session's voter, which may lag. */
  public static boolean anySeemsAbsent(ZooKeeper zooKeeper, List<Long> ids) throws IOException {
    for (List<Long> some : Lists.partition(ids, LEDGER_BATCH_SIZE)) {
      if (describe(zooKeeper, some).size() < some.size()) {
        return true;
      }
    }
    return false;
  }

  /** The list takes eight bytes a ledger. */
  public static List<Long> list(ZooKeeper zooKeeper, List<Integer> folders) throws IOException {
    awaitQuorum(zooKeeper);
    LongStream.Builder ids = LongStream.builder();
    forEachId(zooKeeper, folders, ids);
    return Longs.asList(ids.build().toArray());
  }

  private static void forEachId(ZooKeeper zooKeeper, List<Integer> folders, LongConsumer consumer)
      throws IOException {
    for (List<Integer> some : Lists.partition(folders, FOLDER_BATCH_SIZE)) {
      List<Op> reads = some.stream().map(folder -> Op.getChildren(pathOf(folder))).toList();
      for (OpResult result : ZooKeeperClients.readAll(zooKeeper, reads, FOLDER_BATCH_SIZE)) {
        if (result instanceof OpResult.GetChildrenResult folder) {
          folder.getChildren().forEach(name -> consumer.accept(Long.parseLong(name)));
        }
      }
    }
  }

  /** The metadata of those that still exist, of which few are in memory at a time. */
  public static void forEach(ZooKeeper zooKeeper, List<Long> ids, LedgerConsumer consumer)
      throws IOException {
    for (List<Long> some : Lists.partition(ids, LEDGER_BATCH_SIZE)) {
      for (LedgerMetadata ledger : describe(zooKeeper, some)) {
        consumer.accept(ledger);
      }
    }
  }

  /** False only if it is certain. */
  public static boolean exists(ZooKeeper zooKeeper, long id) throws IOException {
    if (ZooKeeperClients.call(() -> zooKeeper.exists(znodeOf(id), false)) != null) {
      return true;
    }
    awaitQuorum(zooKeeper);
    return ZooKeeperClients.call(() -> zooKeeper.exists(znodeOf(id), false)) != null;
  }

  /** The same for many, in a few requests if all exist. */
  public static boolean allExist(ZooKeeper zooKeeper, List<Long> ids) throws IOException {
    List<Op> reads = ids.stream().map(id -> Op.getChildren(znodeOf(id))).toList();
    List<OpResult> results = ZooKeeperClients.readAll(zooKeeper, reads, LEDGER_BATCH_SIZE);
    for (int i = 0; i < ids.size(); i++) {
      if (results.get(i) instanceof OpResult.ErrorResult && !exists(zooKeeper, ids.get(i))) {
        return false;
      }
    }
    return true;
  }

  /** Such a ledger has two copies at most. Older versions could write it. */
  public static boolean namesABookieTwice(LedgerMetadata ledger) {
    return ledger.getAllEnsembles().values().stream()
        .anyMatch(ensemble -> Set.copyOf(ensemble).size() < ensemble.size());
  }

  /** The metadata of those that still exist, all at once: a kilobyte or two for each. */
  public static List<LedgerMetadata> describe(ZooKeeper zooKeeper, List<Long> ids)
      throws IOException {
    List<Op> reads = ids.stream().map(id -> Op.getData(znodeOf(id))).toList();
    List<OpResult> results = ZooKeeperClients.readAll(zooKeeper, reads, LEDGER_BATCH_SIZE);
    LedgerMetadataSerDe format = new LedgerMetadataSerDe();
    List<LedgerMetadata> found = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      if (results.get(i) instanceof OpResult.GetDataResult znode) {
        found.add(
            format.parseConfig(
                znode.getData(), ids.get(i), Optional.of(znode.getStat().getCtime())));
      }
    }
    return found;
  }

  /**
   * A bookie deletes what a listing leaves out, so {@link #sync} will not do: a leader that has yet
   * to learn that it is deposed answers that alone. A transaction has to be logged by a quorum.
   */
  public static void awaitQuorum(ZooKeeper zooKeeper) throws IOException {
    ZooKeeperClients.call(() -> zooKeeper.multi(List.of(Op.check(ROOT, -1))));
  }

  /** Brings this session's voter up to date with its leader. */
  public static void sync(ZooKeeper zooKeeper) throws IOException {
    CompletableFuture<Code> synced = new CompletableFuture<>();
    zooKeeper.sync(ROOT, (code, path, context) -> synced.complete(Code.get(code)), null);
    synced.completeOnTimeout(Code.OPERATIONTIMEOUT, SYNC_TIMEOUT_SECONDS, SECONDS);
    Code outcome = ZooKeeperClients.call(synced::get);
    if (outcome != Code.OK) {
      throw new IOException("ZooKeeper: " + outcome, KeeperException.create(outcome));
    }
  }

  private static String pathOf(int folder) {
    return ROOT + "/" + FOLDER + folder;
  }

  public static String znodeOf(long id) {
    return pathOf(LedgerIds.folderOf(id)) + "/" + id;
  }
}
