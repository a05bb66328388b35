package coref.replication.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import coref.config.NodeConfig;
import coref.coordination.register.RegisterReader;
import coref.coordination.register.RegisterValue;
import coref.coordination.register.Relays;
import coref.coordination.register.RpcRegisters;
import coref.coordination.zookeeper.HedgedSessions;
import coref.coordination.zookeeper.ThreeDisks;
import coref.replication.bookkeeper.LedgerClient;
import coref.rpc.RpcServer.RpcHandler;
import coref.rpc.StatusServer;
import coref.store.BlobStore;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.curator.utils.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the epoch pointer from the voters' registers. A read sees all that was read or announced
 * before it began, on any node. There is no lease, since a machine can be paused without any of its
 * clocks showing it.
 */
final class EpochPointerReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EpochPointerReader.class);

  private static final int MANIFESTS_CACHED = 8;

  record PointerRead(EpochPointerState pointer, Manifest manifest, RegisterValue from) {}

  private final AtomicBoolean warnedOfShards = new AtomicBoolean();
  private final NodeConfig node;
  private final EpochFloor floor;
  private final ManifestZnodes stored;
  private final RegisterReader registers;

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(ThreadUtils.newGenericThreadFactory("latest-epoch"));
  private final Cache<Long, Manifest> manifests =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MANIFESTS_CACHED).build();
  private final Object connecting = new Object();
  private HedgedSessions sessions;
  private volatile PointerRead lastAdmitted;

  /** A round that has not begun yet, or null. One under way may have begun too early. */
  private CompletableFuture<PointerRead> nextRound;

  EpochPointerReader(NodeConfig node, BlobStore blobs) throws IOException {
    this.stored =
        new ManifestZnodes(
            znode -> sessions().call(session -> HedgedSessions.readSynced(session, znode)),
            () -> sessions().call(CompletableFuture::completedFuture),
            blobs);
    this.registers = RpcRegisters.reader(node);
    this.node = node;
    this.floor = new EpochFloor(node);
  }

  PointerRead read() throws IOException {
    return LedgerClient.await(readAsync());
  }

  /** Concurrent calls share a round. Only a changed value has to pass the floor, on its thread. */
  CompletableFuture<PointerRead> readAsync() {
    return readRegistersAsync()
        .thenCompose(
            value -> {
              PointerRead known = lastAdmitted;
              return known != null
                      && value.equals(known.from())
                      && floor.isSavedAt(known.pointer().epoch())
                  ? completedFuture(known)
                  : completedFuture(value).thenComposeAsync(this::admitOrReadAgain, thread);
            });
  }

  /** All that the registers hold, as new as in a {@link #read}. */
  RegisterValue readRegisters() throws IOException {
    return LedgerClient.await(readRegistersAsync());
  }

  CompletableFuture<RegisterValue> readRegistersAsync() {
    return registers.read();
  }

  /** The epoch in the last read of the registers, unless it has yet to pass the {@link #floor}. */
  Optional<Manifest> ofLastRead() {
    return Optional.ofNullable(lastAdmitted)
        .filter(read -> read.from().equals(registers.lastRead()))
        .map(PointerRead::manifest);
  }

  /**
   * Makes every later read show all that was committed before this call. Whoever changes the
   * pointer or the users calls it before confirming that change, or building on it.
   */
  void announce() throws IOException {
    LedgerClient.await(registers.announce());
  }

  RpcHandler shareRounds(Relays relays) throws IOException {
    return StatusServer.forOwnCluster(node, RpcRegisters.shareRounds(registers, relays));
  }

  /** The more nodes there are, the less often each may ask of its own accord. */
  int timeoutFactor() {
    return node.timeoutFactor();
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

  private synchronized CompletableFuture<PointerRead> nextRound() {
    if (nextRound == null) {
      thread.execute(this::runNextRound);
      nextRound = new CompletableFuture<>();
    }
    return nextRound;
  }

  private void runNextRound() {
    CompletableFuture<PointerRead> result;
    synchronized (this) {
      result = nextRound;
      nextRound = null;
    }
    try {
      result.complete(admit(readRegisters()));
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  /**
   * A value below the floor may only have been overtaken by a concurrent read. A round that begins
   * now tells whether the voters have gone back.
   */
  private CompletableFuture<PointerRead> admitOrReadAgain(RegisterValue value) {
    try {
      return floor.wouldAdmit(pointerIn(value).epoch())
          ? completedFuture(admit(value))
          : nextRound();
    } catch (IOException e) {
      return failedFuture(e);
    }
  }

  private PointerRead admit(RegisterValue value) throws IOException {
    EpochPointerState pointer = pointerIn(value);
    Manifest manifest =
        manifests.get(
            pointer.epoch(),
            at -> parse(at, value.part(EpochPointerState.outlineZnode(at)).orElseThrow()));
    floor.admit(pointer.epoch());
    lastAdmitted = new PointerRead(pointer, manifest, value);
    return lastAdmitted;
  }

  private static EpochPointerState pointerIn(RegisterValue value) throws IOException {
    return EpochPointerState.fromBytes(value.part(EpochPointerState.ZNODE).orElseThrow());
  }

  ThreeDisks disks() {
    return new ThreeDisks(node);
  }

  private Manifest parse(long epoch, byte[] outline) {
    try {
      Manifest manifest = Manifest.fromOutline(outline, stored.segmentsOf(epoch));
      int shards = manifest.sharding().shards();
      if (!manifest.hasOrHadShards(node.shards()) && !warnedOfShards.getAndSet(true)) {
        LOG.warn("This node's --shards is {}, but the cluster keeps its {}", node.shards(), shards);
      }
      return manifest;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Opened on first use: only older epochs and stacks of segments need them. */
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
