package coref.cluster.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import coref.cluster.bookkeeper.LedgerClient;
import coref.cluster.config.NodeConfig;
import coref.cluster.zookeeper.ThreeDisks;
import coref.store.BlobStore;
import coref.store.LeaseClock;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.SegmentStacks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.curator.utils.ThreadUtils;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.ZooKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the epoch pointer linearizably, and mostly without a request.
 *
 * <p>A <em>quorum round</em> is a transaction, which a quorum must log, followed by a read on the
 * same session. It sees all that was published before it began, which a read after {@code sync}
 * need not. A round that registers with {@link ReadLeases}, and finds that no next epoch is
 * announced, also grants a <em>lease</em>. That is released as soon as the pointer changes.
 */
final class EpochPointerReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EpochPointerReader.class);

  private static final int MANIFESTS_CACHED = 8;

  /** The term is zero unless it is a lease. Times are those of the {@link LeaseClock}. */
  record PointerRead(
      EpochPointerState pointer, Manifest manifest, long begunNanos, Duration leaseDuration) {
    boolean leased() {
      return !leaseDuration.isZero();
    }

    boolean holdsAt(long nanos) {
      return nanos - begunNanos <= leaseDuration.toNanos();
    }
  }

  private final AtomicBoolean warnedOfShards = new AtomicBoolean();
  private final NodeConfig node;
  private final Duration leaseDuration;
  private final EpochFloor floor;
  private final ManifestZnodes stored;

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(ThreadUtils.newGenericThreadFactory("latest-epoch"));
  private final Cache<Long, Manifest> manifests =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MANIFESTS_CACHED).build();
  private final Object connecting = new Object();
  private volatile PointerRead lease;
  private CompletableFuture<PointerRead> round;
  private HedgedSessions sessions;
  private final Watcher watcher = this::pointerChanged;

  /** The znode of the lease that is held or sought, or null. Only {@link #thread} uses it. */
  private String leaseZnode;

  /**
   * The one epoch that {@link #leaseZnode} is good for. While publishing the next, the distributor
   * may delete the znode between a round's transaction and its read.
   */
  private long leaseEpoch;

  /** With sessions that are open already, or null. */
  EpochPointerReader(NodeConfig node, BlobStore blobs, HedgedSessions sessions) {
    this.stored =
        new ManifestZnodes(
            znode -> sessions().call(session -> HedgedSessions.read(session, znode)), blobs);
    this.sessions = sessions;
    this.node = node;
    this.floor = new EpochFloor(node);
    this.leaseDuration = ReadLeases.durationOf(node);
  }

  PointerRead read() throws IOException {
    long now = LeaseClock.nanoTime();
    Optional<PointerRead> leased = leasedAt(now);
    if (leased.isPresent()) {
      return leased.get();
    }
    // A round under way may have begun too early. The one after it cannot have.
    PointerRead pointerRead;
    do {
      pointerRead = LedgerClient.await(round());
    } while (!pointerRead.holdsAt(now));
    return pointerRead;
  }

  /** The last lease, if it holds. One that is nearly spent is renewed in the background. */
  Optional<PointerRead> leasedAt(long now) {
    PointerRead pointerRead = lease;
    if (pointerRead == null || !pointerRead.holdsAt(now)) {
      return Optional.empty();
    }
    if (!pointerRead.holdsAt(now + leaseDuration.toNanos() / 3)) {
      var unusedRenewal = round();
    }
    return Optional.of(pointerRead);
  }

  /** A manifest that is known to have been published. */
  Manifest manifest(long epoch) throws IOException {
    Manifest cached = manifests.getIfPresent(epoch);
    if (cached != null) {
      return cached;
    }
    byte[] outline = stored.outline(epoch);
    try {
      return manifests.get(epoch, absent -> parse(epoch, outline));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Why the last epoch that ZooKeeper named was refused, if it was. */
  Optional<String> refusal() {
    return floor.refusal();
  }

  /** Spares the distributor reading back what it has written. */
  void published(Manifest manifest) {
    manifests.put(manifest.epoch(), manifest);
  }

  private synchronized CompletableFuture<PointerRead> round() {
    if (round == null || round.isDone()) {
      CompletableFuture<PointerRead> begun = new CompletableFuture<>();
      thread.execute(
          () -> {
            try {
              begun.complete(readAndLease());

            } catch (IOException | RuntimeException e) {
              begun.completeExceptionally(e);
            }
          });
      round = begun;
    }
    return round;
  }

  /**
   * No lease is requested while a next epoch may be announced, since that would delay the
   * distributor.
   */
  private PointerRead readAndLease() throws IOException {
    String znode = leaseZnode;
    long epoch = leaseEpoch;
    PointerRead pointerRead = sessions().call(session -> round(session, znode, epoch));
    while (mayHaveMoved(pointerRead.pointer())) {
      StagedEpoch.complete(sessions().call(CompletableFuture::completedFuture), disks());
      pointerRead = sessions().call(session -> round(session, znode, epoch));
    }
    floor.admit(pointerRead.pointer().epoch());
    if (pointerRead.leased()) {
      lease = pointerRead;
    } else if (znode != null || pointerRead.pointer().moving()) {
      releaseLease();
    } else {
      leaseZnode = ReadLeases.newZnode(leaseDuration);
      leaseEpoch = pointerRead.pointer().epoch();
    }
    return pointerRead;
  }

  /** Whether the staged epoch may have been served, by a write that was lost with two disks. */
  private boolean mayHaveMoved(EpochPointerState pointer) throws IOException {
    return pointer.hasStaged()
        && !sessions().call(session -> disks().hasKeptAllSince(session, pointer.stagedAfter()));
  }

  ThreeDisks disks() {
    return new ThreeDisks(node);
  }

  private CompletableFuture<PointerRead> round(ZooKeeper session, String znode, long epoch) {
    long begun = LeaseClock.nanoTime();
    // A quorum also logs the refusal to create a znode that exists.
    CompletableFuture<Code> logged =
        HedgedSessions.commit(
            session,
            znode == null ? Op.check(EpochPointerState.ZNODE, -1) : create(znode, new byte[0]));
    CompletableFuture<byte[]> bytes =
        HedgedSessions.read(session, EpochPointerState.ZNODE, watcher);
    return logged.thenCompose(
        code ->
            switch (code) {
              case OK, NODEEXISTS ->
                  bytes
                      .thenApply(EpochPointerState::fromBytes)
                      .thenCompose(
                          at -> reading(session, at, begun, znode != null && at.epoch() == epoch));
              case NONODE ->
                  initializeCluster(session).thenCompose(outcome -> round(session, znode, epoch));
              default -> failedFuture(KeeperException.create(code));
            });
  }

  private CompletableFuture<PointerRead> reading(
      ZooKeeper session, EpochPointerState pointer, long begun, boolean registered) {
    return manifest(session, pointer.epoch())
        .thenApply(
            it ->
                new PointerRead(
                    pointer,
                    it,
                    begun,
                    registered && !pointer.moving() ? leaseDuration : Duration.ZERO));
  }

  private synchronized void pointerChanged(WatchedEvent event) {
    if (event.getType() == EventType.NodeDataChanged && !thread.isShutdown()) {
      thread.execute(this::releaseLease);
    }
  }

  private void releaseLease() {
    String znode = leaseZnode;
    lease = null;
    leaseZnode = null;
    try {
      if (znode != null) {
        sessions().call(session -> HedgedSessions.commit(session, Op.delete(znode, -1)));
      }
    } catch (IOException e) {
      LOG.debug("The distributor will wait for this lease to run out", e);
    }
  }

  /** Of the newest epoch, which is not archived. */
  private CompletableFuture<Manifest> manifest(ZooKeeper session, long epoch) {
    Manifest cached = manifests.getIfPresent(epoch);
    if (cached != null) {
      return completedFuture(cached);
    }
    return HedgedSessions.read(session, EpochPointerState.outlineZnode(epoch))
        .thenApply(bytes -> manifests.get(epoch, absent -> parse(epoch, bytes)));
  }

  /** Publishes epoch 0 of a new cluster. Whoever is first decides the number of shards. */
  private CompletableFuture<Code> initializeCluster(ZooKeeper session) {
    Manifest empty = Manifest.empty(node.shards(), System.currentTimeMillis());
    var unusedParent = HedgedSessions.commit(session, create("/coref", new byte[0]));
    return HedgedSessions.commit(
        session,
        create(EpochPointerState.ZNODE, new EpochPointerState(0, 0, false).toBytes()),
        create(ReadLeases.ZNODE, new byte[0]),
        create(EpochPointerState.REFITS, new byte[0]),
        create(EpochPointerState.TICKETS, new byte[0]),
        create(EpochPointerState.MANIFESTS, new byte[0]),
        create(EpochPointerState.manifestZnode(0), empty.toBytes()),
        create(EpochPointerState.OUTLINES, new byte[0]),
        create(EpochPointerState.outlineZnode(0), empty.toOutline()));
  }

  static Op create(String znode, byte[] bytes) {
    return Op.create(znode, bytes, OPEN_ACL_UNSAFE, PERSISTENT);
  }

  private Manifest parse(long epoch, byte[] outline) {
    try {
      Manifest manifest = Manifest.fromOutline(outline, () -> stacksOf(epoch));
      int shards = manifest.sharding().shards();
      if (shards != node.shards() && !warnedOfShards.getAndSet(true)) {
        LOG.warn("This node's --shards is {}, but the cluster keeps its {}", node.shards(), shards);
      }
      return manifest;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SegmentStacks stacksOf(long epoch) throws IOException {
    return Manifest.fromBytes(stored.manifest(epoch)).stacks();
  }

  /** Opened on first use: executors never read the pointer. */
  HedgedSessions sessions() throws IOException {
    synchronized (connecting) {
      if (sessions == null) {
        sessions = new HedgedSessions(node);
      }
      return sessions;
    }
  }

  @Override
  public synchronized void close() {
    if (!thread.isShutdown()) {
      thread.execute(this::releaseLease);
      thread.execute(this::closeSessions);
      thread.shutdown();
    }
  }

  private void closeSessions() {
    synchronized (connecting) {
      if (sessions != null) {
        sessions.close();
      }
    }
  }
}
