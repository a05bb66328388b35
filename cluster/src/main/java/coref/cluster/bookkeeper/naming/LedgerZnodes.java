package coref.cluster.bookkeeper.naming;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.cluster.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerMetadataSerDe;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;

/**
 * Where ledgers' metadata lies in ZooKeeper: at {@code /ledgers/F<folder>/<id>}, with a shard's
 * blobs in one {@linkplain LedgerIds#folderOf folder}. So a bookie, which has ledgers of few
 * shards, lists few folders.
 */
public final class LedgerZnodes {
  public static final String ROOT = "/ledgers";

  /** Where BookKeeper registers the bookies. */
  public static final String BOOKIES = ROOT + "/available";

  public static final String FOLDER = "F";
  private static final int FOLDER_BATCH_SIZE = 32;
  private static final int LEDGER_BATCH_SIZE = 256;
  private static final int SYNC_TIMEOUT_SECONDS = 30;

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

  /** The ledgers that share a folder with any of these. */
  public static List<Long> listSameFolders(ZooKeeper zooKeeper, List<Long> ids) throws IOException {
    return list(zooKeeper, ids.stream().map(LedgerIds::folderOf).distinct().toList());
  }

  public static List<Long> list(ZooKeeper zooKeeper, Collection<Integer> folders)
      throws IOException {
    awaitQuorum(zooKeeper);
    List<Op> reads = folders.stream().map(folder -> Op.getChildren(pathOf(folder))).toList();
    List<Long> ids = new ArrayList<>();
    for (OpResult result : ZooKeeperClients.readAll(zooKeeper, reads, FOLDER_BATCH_SIZE)) {
      if (result instanceof OpResult.GetChildrenResult folder) {
        folder.getChildren().forEach(name -> ids.add(Long.parseLong(name)));
      }
    }
    return ids;
  }

  /** The metadata of those that still exist. */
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
  private static void awaitQuorum(ZooKeeper zooKeeper) throws IOException {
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
