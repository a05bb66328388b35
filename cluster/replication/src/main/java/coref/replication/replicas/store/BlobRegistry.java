package coref.replication.replicas.store;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.coordinator.ReplicaMetadata;
import coref.store.BlobStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The blobs that no shard's stack names: models, uploads and archives. They are few, and restores
 * rely on listing them, so each has a znode. It is created empty before the blob's bytes are sent,
 * and gets its {@link RegisteredBlob} afterwards. Thread-safe.
 */
final class BlobRegistry {
  private static final String ROOT = PlanZnode.ROOT + "/blobs";
  private static final byte[] EMPTY = {};

  /** Uploads and archives pile up, and a folder is listed in one answer, so they take several. */
  private static final int FOLDERS = 17;

  /** The one for all other blobs. */
  private static final int FEW = 0;

  private static final int BATCH_SIZE = 256;

  /** A folder as it was when its list of children was last changed by this transaction. */
  private record Listing(long zxid, Map<Long, BlobFile> complete, List<Long> pending) {}

  /** A folder's children, as of this transaction or a later one. */
  private record Children(long zxid, List<Long> ids) {}

  private final Callable<LedgerClient> ledgers;
  private final Map<Integer, Listing> listings = new HashMap<>();

  /** Each request to an empty service asks for these, and each part of a base adds one. */
  private volatile Children few = new Children(-1, List.of());

  BlobRegistry(Callable<LedgerClient> ledgers) {
    this.ledgers = ledgers;
  }

  /** Called before the first plan is stored, and so before any blob is written. */
  void createFolders() throws IOException {
    ZooKeeperClients.call(
        () -> {
          if (session().exists(folder(FOLDERS - 1), false) == null) {
            LedgerClient.createIfAbsent(session(), ROOT, EMPTY);
            for (int folder = 0; folder < FOLDERS; folder++) {
              LedgerClient.createIfAbsent(session(), folder(folder), EMPTY);
            }
          }
          return null;
        });
  }

  /** Returns false if the id is taken, which an archive's can be once the counter has wrapped. */
  boolean begin(long id) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            session().create(znodeOf(id), EMPTY, OPEN_ACL_UNSAFE, PERSISTENT);
            return true;
          } catch (KeeperException.NodeExistsException e) {
            // The session repeats a request that has lost its connection.
            return session().getData(znodeOf(id), false, null).length == 0;
          }
        });
  }

  /** Returns once the entry is on three disks. It fails if the blob was deleted meanwhile. */
  void complete(RegisteredBlob blob) throws IOException {
    long id = blob.file().id();
    ZooKeeperClients.call(() -> session().setData(znodeOf(id), blob.toBytes(), -1));
    confirmDurable(id);
  }

  /** The same for a blob that is a ledger. It fails if that was deleted meanwhile. */
  void adopt(RegisteredBlob blob) throws IOException {
    long id = blob.file().id();
    if (read(List.of(id)).isEmpty()) {
      Op create = Op.create(znodeOf(id), blob.toBytes(), OPEN_ACL_UNSAFE, PERSISTENT);
      ZooKeeperClients.call(
          () -> session().multi(List.of(Op.check(LedgerZnodes.znodeOf(id), -1), create)));
    }
    confirmDurable(id);
  }

  private void confirmDurable(long id) throws IOException {
    ZooKeeperClients.call(ledgers)
        .confirmDurable(() -> read(List.of(id)).getOrDefault(id, EMPTY).length > 0);
  }

  /** Sees every blob that was completed before the call. */
  Optional<RegisteredBlob> find(long id) throws IOException {
    byte[] entry = read(List.of(id)).get(id);
    if (entry == null || entry.length == 0) {
      LedgerZnodes.awaitQuorum(session());
      entry = read(List.of(id)).get(id);
    }
    if (entry != null && entry.length == 0) {
      throw new BlobStore.IncompleteBlobException(id);
    }
    return Optional.ofNullable(entry).map(RegisteredBlob::fromBytes);
  }

  /** It has each blob that was begun before the call. */
  List<Long> list() throws IOException {
    LedgerZnodes.awaitQuorum(session());
    return children(IntStream.range(0, FOLDERS));
  }

  /** The same, without the lines of uploads and the archives of the audit trail. */
  List<Long> listFew() throws IOException {
    LedgerZnodes.awaitQuorum(session());
    Stat folder = ZooKeeperClients.call(() -> session().exists(folder(FEW), false));
    if (folder == null) {
      return List.of();
    }
    Children known = few;
    if (known.zxid != folder.getPzxid()) {
      known = new Children(folder.getPzxid(), List.copyOf(children(IntStream.of(FEW))));
      few = known;
    }
    return known.ids;
  }

  private List<Long> children(IntStream folders) throws IOException {
    List<Op> reads = folders.mapToObj(folder -> Op.getChildren(folder(folder))).toList();
    List<Long> ids = new LongArrayList();
    for (List<Op> some : Lists.partition(reads, 4)) {
      for (OpResult result : ZooKeeperClients.readAll(session(), some, some.size())) {
        if (result instanceof OpResult.GetChildrenResult folder) {
          folder.getChildren().forEach(name -> ids.add(Long.valueOf(name)));
        }
      }
    }
    return ids;
  }

  /** All entries as this session sees them. Only what has changed since the last call is read. */
  synchronized ReplicaMetadata.Registered snapshot() throws IOException {
    List<Op> reads = IntStream.range(0, FOLDERS).mapToObj(it -> Op.getData(folder(it))).toList();
    List<OpResult> folders = ZooKeeperClients.readAll(session(), reads, FOLDERS);
    var all = new ReplicaMetadata.Registered(new HashMap<>(), new LongOpenHashSet());
    for (int folder = 0; folder < FOLDERS; folder++) {
      if (!(folders.get(folder) instanceof OpResult.GetDataResult found)) {
        throw new IOException("ZooKeeper lacks " + folder(folder));
      }
      Listing listing = refresh(folder, found.getStat().getPzxid());
      all.complete().putAll(listing.complete);
      all.pending().addAll(listing.pending);
    }
    return all;
  }

  private Listing refresh(int folder, long zxid) throws IOException {
    Listing old = listings.getOrDefault(folder, new Listing(-1, Map.of(), List.of()));
    if (old.zxid == zxid && old.pending.isEmpty()) {
      return old;
    }
    Listing next = new Listing(zxid, new HashMap<>(old.complete), new ArrayList<>());
    List<Long> unread = old.pending;
    if (old.zxid != zxid) {
      Set<Long> ids = Set.copyOf(children(IntStream.of(folder)));
      next.complete.keySet().retainAll(ids);
      unread = List.copyOf(Sets.difference(ids, old.complete.keySet()));
    }
    for (var entry : read(unread).entrySet()) {
      if (entry.getValue().length == 0) {
        next.pending.add(entry.getKey());
      } else {
        next.complete.put(entry.getKey(), RegisteredBlob.fromBytes(entry.getValue()).file());
      }
    }
    listings.put(folder, next);
    return next;
  }

  /**
   * Skips those that are not registered. What has made them garbage must be on three disks first,
   * or else the loss of two would bring back a past that needs them.
   */
  void delete(List<Long> ids) throws IOException {
    LedgerZnodes.awaitQuorum(session());
    List<Long> registered = List.copyOf(read(ids).keySet());
    if (!registered.isEmpty()) {
      ZooKeeperClients.call(ledgers).awaitThreeDisks();
    }
    for (List<Long> some : Lists.partition(registered, BATCH_SIZE)) {
      while (!some.isEmpty() && !deleteAtOnce(some)) {
        some = List.copyOf(read(some).keySet());
      }
    }
  }

  private boolean deleteAtOnce(List<Long> ids) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            session().multi(ids.stream().map(id -> Op.delete(znodeOf(id), -1)).toList());
            return true;
          } catch (KeeperException.NoNodeException anotherWasQuicker) {
            return false;
          }
        });
  }

  private Map<Long, byte[]> read(List<Long> ids) throws IOException {
    Map<Long, byte[]> entries = new HashMap<>();
    for (List<Long> some : Lists.partition(ids, BATCH_SIZE)) {
      List<Op> reads = some.stream().map(id -> Op.getData(znodeOf(id))).toList();
      List<OpResult> results = ZooKeeperClients.readAll(session(), reads, BATCH_SIZE);
      for (int i = 0; i < some.size(); i++) {
        if (results.get(i) instanceof OpResult.GetDataResult found) {
          entries.put(some.get(i), found.getData());
        }
      }
    }
    return entries;
  }

  private static String znodeOf(long id) {
    long kind = LedgerIds.epochOf(id);
    boolean many = kind == BlobStore.STAGED || kind == BlobStore.AUDIT;
    return folder(many ? 1 + Math.floorMod(id, FOLDERS - 1) : FEW) + "/" + id;
  }

  private static String folder(int number) {
    return ROOT + "/" + number;
  }

  private ZooKeeper session() throws IOException {
    return ZooKeeperClients.call(ledgers).zooKeeper();
  }
}
