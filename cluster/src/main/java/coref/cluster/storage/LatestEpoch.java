package coref.cluster.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import coref.cluster.bookkeeper.Ledgers;
import coref.cluster.node.NodeConfig;
import coref.store.Manifest;
import coref.store.Stacks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.curator.utils.ThreadUtils;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/**
 * Reads the epoch pointer linearizably, and mostly for free.
 *
 * <p>A <em>round</em> is a transaction, which a quorum must log, followed by a read on the same
 * session. It sees all that was published before it began, which a read after {@code sync} need
 * not. A round that finds the pointer not moving is also a <em>lease</em>: the distributor
 * announces an epoch and waits {@link #LEASE} before it publishes. Only the rates of clocks matter.
 */
final class LatestEpoch implements AutoCloseable {
  static final Duration LEASE = Duration.ofMillis(300);

  private static final int MANIFESTS_CACHED = 8;

  record Reading(Pointer pointer, Manifest manifest, long begunNanos) {
    boolean holdsAt(long nanos) {
      return nanos - begunNanos <= (pointer.moving() ? 0 : LEASE.toNanos());
    }
  }

  private final NodeConfig node;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(ThreadUtils.newGenericThreadFactory("latest-epoch"));
  private final Map<Long, Manifest> manifests =
      Collections.synchronizedMap(
          new LinkedHashMap<>(MANIFESTS_CACHED, 1, /* accessOrder= */ true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Long, Manifest> eldest) {
              return size() > MANIFESTS_CACHED;
            }
          });
  private final Object connecting = new Object();
  private volatile Reading lease;
  private CompletableFuture<Reading> round;
  private HedgedSessions sessions;

  LatestEpoch(NodeConfig node) {
    this.node = node;
  }

  Reading read() throws IOException {
    long now = System.nanoTime();
    Optional<Reading> leased = leasedAt(now);
    if (leased.isPresent()) {
      return leased.get();
    }
    // A round under way may have begun too early. The one after it cannot have.
    Reading reading;
    do {
      reading = Ledgers.await(round());
    } while (!reading.holdsAt(now));
    return reading;
  }

  /** The last lease, if it holds. One that is half spent is renewed in the background. */
  Optional<Reading> leasedAt(long now) {
    Reading reading = lease;
    if (reading == null || !reading.holdsAt(now)) {
      return Optional.empty();
    }
    if (!reading.holdsAt(now + LEASE.toNanos() / 2)) {
      var unusedRenewal = round();
    }
    return Optional.of(reading);
  }

  /** A manifest that is known to have been published. */
  Manifest manifest(long epoch) throws IOException {
    Manifest cached = manifests.get(epoch);
    return cached != null ? cached : sessions().call(session -> manifest(session, epoch));
  }

  /** Spares the distributor reading back what it has written. */
  void published(Manifest manifest) {
    manifests.put(manifest.epoch(), manifest);
  }

  private synchronized CompletableFuture<Reading> round() {
    if (round == null || round.isDone()) {
      CompletableFuture<Reading> begun = new CompletableFuture<>();
      thread.execute(
          () -> {
            try {
              Reading reading = sessions().call(this::round);
              // An announcement ends no lease: the distributor is waiting for it to run out.
              if (!reading.pointer.moving()) {
                lease = reading;
              }
              begun.complete(reading);
            } catch (IOException | RuntimeException e) {
              begun.completeExceptionally(e);
            }
          });
      round = begun;
    }
    return round;
  }

  private CompletableFuture<Reading> round(ZooKeeper session) {
    long begun = System.nanoTime();
    CompletableFuture<Code> logged = HedgedSessions.commit(session, Op.check(Pointer.ZNODE, -1));
    CompletableFuture<byte[]> bytes = HedgedSessions.read(session, Pointer.ZNODE);
    return logged.thenCompose(
        code ->
            switch (code) {
              case OK -> bytes.thenCompose(b -> reading(session, Pointer.fromBytes(b), begun));
              case NONODE -> found(session).thenCompose(outcome -> round(session));
              default -> failedFuture(KeeperException.create(code));
            });
  }

  private CompletableFuture<Reading> reading(ZooKeeper session, Pointer pointer, long begun) {
    return manifest(session, pointer.epoch()).thenApply(it -> new Reading(pointer, it, begun));
  }

  private CompletableFuture<Manifest> manifest(ZooKeeper session, long epoch) {
    Manifest cached = manifests.get(epoch);
    if (cached != null) {
      return completedFuture(cached);
    }
    return HedgedSessions.read(session, Pointer.outlineZnode(epoch))
        .thenApply(bytes -> manifests.computeIfAbsent(epoch, absent -> parse(epoch, bytes)));
  }

  /** Publishes epoch 0 of a new cluster. Whoever is first decides the number of shards. */
  private CompletableFuture<Code> found(ZooKeeper session) {
    Manifest empty = Manifest.empty(node.shards(), System.currentTimeMillis());
    var unusedParent = HedgedSessions.commit(session, create("/coref", new byte[0]));
    return HedgedSessions.commit(
        session,
        create(Pointer.ZNODE, new Pointer(0, 0, false).toBytes()),
        create(Pointer.REFITS, new byte[0]),
        create(Pointer.TICKETS, new byte[0]),
        create(Pointer.MANIFESTS, new byte[0]),
        create(Pointer.manifestZnode(0), empty.toBytes()),
        create(Pointer.OUTLINES, new byte[0]),
        create(Pointer.outlineZnode(0), empty.toOutline()));
  }

  static Op create(String znode, byte[] bytes) {
    return Op.create(znode, bytes, OPEN_ACL_UNSAFE, PERSISTENT);
  }

  private Manifest parse(long epoch, byte[] outline) {
    try {
      return Manifest.fromOutline(outline, () -> stacksOf(epoch));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Stacks stacksOf(long epoch) throws IOException {
    String znode = Pointer.manifestZnode(epoch);
    return Manifest.fromBytes(sessions().call(session -> HedgedSessions.read(session, znode)))
        .stacks();
  }

  /** Opened on first use: executors never read the pointer. */
  private HedgedSessions sessions() throws IOException {
    synchronized (connecting) {
      if (sessions == null) {
        sessions = new HedgedSessions(node);
      }
      return sessions;
    }
  }

  @Override
  public void close() {
    thread.shutdown();
    synchronized (connecting) {
      if (sessions != null) {
        sessions.close();
      }
    }
  }
}
