package coref.cluster.storage;

import coref.cluster.zookeeper.ZooKeeperClients;
import coref.store.LeaseClock;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PurgeTracker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The epoch pointer is a znode, and each retained manifest is two: whole, and in outline. Every
 * change is one transaction, which checks that the caller still leads and that the pointer is as it
 * was read. Only the last step of a publish needs no leader: see {@link StagedEpoch}.
 */
final class ZooKeeperEpochPointer implements EpochPointer {
  private static final int RETIRE_BATCH_SIZE = 500;

  private final CuratorFramework curator;
  private final EpochPointerReader latest;
  private final Optional<String> leaderZnode;
  private final PurgeTracker purges;

  ZooKeeperEpochPointer(
      CuratorFramework curator,
      EpochPointerReader latest,
      Optional<String> leaderZnode,
      PurgeTracker purges) {
    this.purges = purges;
    this.curator = curator;
    this.latest = latest;
    this.leaderZnode = leaderZnode;
  }

  /** A leader builds on it, and so completes what its predecessor has staged. */
  @Override
  public Manifest latest() throws IOException {
    if (leaderZnode.isPresent() && latest.read().pointer().hasStaged()) {
      StagedEpoch.complete(session(), latest.disks());
    }
    return latest.read().manifest();
  }

  @Override
  public Optional<Manifest> latestIfKnown() {
    return latest.leasedAt(LeaseClock.nanoTime()).map(EpochPointerReader.PointerRead::manifest);
  }

  @Override
  public Optional<Manifest> at(long epoch) throws IOException {
    EpochPointerState pointer = latest.read().pointer();
    if (epoch < pointer.oldest() || epoch > pointer.epoch()) {
      return Optional.empty();
    }
    try {
      return Optional.of(latest.manifest(epoch));
    } catch (IOException e) {
      if (epoch < oldest()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public long oldest() throws IOException {
    return latest.read().pointer().oldest();
  }

  @Override
  public synchronized void publish(Manifest next) throws IOException, DeposedException {
    Stat stat = new Stat();
    EpochPointerState now = readAsLeader(stat);
    byte[] manifest = next.toBytes();
    String znode = EpochPointerState.manifestZnode(next.epoch());
    if (now.epoch() == next.epoch()
        && Arrays.equals(manifest, ZooKeeperClients.call(() -> curator.getData().forPath(znode)))) {
      return; // An earlier call, whose outcome was unknown, went through.
    }
    if (now.epoch() != next.previousEpoch()) {
      throw new DeposedException(
          "epoch %d cannot follow epoch %d".formatted(next.epoch(), now.epoch()));
    }
    // First, so that readers keep their leases while a voter is away.
    long durable = latest.disks().await(session());
    commitAsLeader(set(new EpochPointerState(now.epoch(), now.oldest(), true), stat.getVersion()));
    awaitEndOfLeases(stat.getVersion() + 1);
    commitAsLeader(
        set(
            new EpochPointerState(now.epoch(), now.oldest(), true, next.epoch(), durable),
            stat.getVersion() + 1),
        EpochPointerReader.create(znode, manifest),
        EpochPointerReader.create(EpochPointerState.outlineZnode(next.epoch()), next.toOutline()));
    StagedEpoch.complete(session(), latest.disks());
    latest.published(next);
  }

  /** Never between the two steps of a publish, whose second step it would make fail. */
  @Override
  public synchronized void retireBefore(long epoch) throws IOException, DeposedException {
    Stat stat = new Stat();
    EpochPointerState now = readAsLeader(stat);
    long target = Math.min(epoch, now.epoch());
    int version = stat.getVersion();
    for (long oldest = now.oldest(); oldest < target; ) {
      List<Op> ops = new ArrayList<>();
      for (; oldest < target && ops.size() < RETIRE_BATCH_SIZE; oldest++) {
        ops.add(Op.delete(EpochPointerState.manifestZnode(oldest), -1));
        ops.add(Op.delete(EpochPointerState.outlineZnode(oldest), -1));
      }
      ops.add(set(new EpochPointerState(now.epoch(), oldest, now.moving()), version++));
      commitAsLeader(ops.toArray(Op[]::new));
    }
  }

  @Override
  public EpochAttempts attempts() throws IOException {
    return read(EpochPointerState.ATTEMPTS)
        .map(EpochAttempts::fromBytes)
        .orElse(EpochAttempts.NONE);
  }

  @Override
  public void record(EpochAttempts attempts) throws IOException, DeposedException {
    writeAsLeader(EpochPointerState.ATTEMPTS, attempts.toBytes());
  }

  @Override
  public IdleSearchProgress idleProgress() throws IOException {
    return read(EpochPointerState.IDLE_SEARCH)
        .map(IdleSearchProgress::fromBytes)
        .orElse(IdleSearchProgress.NONE);
  }

  @Override
  public void record(IdleSearchProgress progress) throws IOException, DeposedException {
    writeAsLeader(EpochPointerState.IDLE_SEARCH, progress.toBytes());
  }

  @Override
  public DataLoss dataLoss() throws IOException {
    Optional<byte[]> stored = read(EpochPointerState.DAMAGE);
    return stored.isEmpty() ? DataLoss.NONE : DataLoss.fromBytes(stored.get());
  }

  @Override
  public void record(DataLoss dataLoss) throws IOException, DeposedException {
    writeAsLeader(EpochPointerState.DAMAGE, dataLoss.toBytes());
  }

  @Override
  public DataLoss.SalvageConsent consent() throws IOException {
    Optional<byte[]> stored = read(EpochPointerState.CONSENT);
    return stored.isEmpty()
        ? DataLoss.SalvageConsent.NONE
        : DataLoss.SalvageConsent.fromBytes(stored.get());
  }

  @Override
  public void consent(DataLoss.SalvageConsent consent) throws IOException {
    ZooKeeperClients.call(
        () -> curator.create().orSetData().forPath(EpochPointerState.CONSENT, consent.toBytes()));
  }

  private Optional<byte[]> read(String znode) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            return Optional.of(curator.getData().forPath(znode));
          } catch (KeeperException.NoNodeException e) {
            return Optional.empty();
          }
        });
  }

  private void writeAsLeader(String znode, byte[] bytes) throws IOException, DeposedException {
    boolean exists = ZooKeeperClients.call(() -> curator.checkExists().forPath(znode)) != null;
    commitAsLeader(exists ? Op.setData(znode, bytes, -1) : EpochPointerReader.create(znode, bytes));
  }

  @Override
  public void requestRefit() throws IOException {
    latest.read();
    ZooKeeperClients.call(() -> curator.setData().forPath(EpochPointerState.REFITS));
  }

  /** It may lag, which only puts a refit off until the next call. */
  @Override
  public long refitRequests() throws IOException {
    Stat refits =
        ZooKeeperClients.call(() -> curator.checkExists().forPath(EpochPointerState.REFITS));
    return refits == null ? 0 : refits.getVersion();
  }

  @Override
  public void requestRetry() throws IOException {
    latest.read();
    ZooKeeperClients.call(() -> curator.create().orSetData().forPath(EpochPointerState.RETRIES));
  }

  /** The first request creates the znode, and each later one raises its version. */
  @Override
  public long retryRequests() throws IOException {
    Stat retries =
        ZooKeeperClients.call(() -> curator.checkExists().forPath(EpochPointerState.RETRIES));
    return retries == null ? 0 : retries.getVersion() + 1;
  }

  @Override
  public long nextTicket() throws IOException {
    latest.read();
    return ZooKeeperClients.call(() -> curator.setData().forPath(EpochPointerState.TICKETS))
        .getVersion();
  }

  @Override
  public PurgeTracker purges() {
    return purges;
  }

  private EpochPointerState readAsLeader(Stat stat) throws IOException, DeposedException {
    // The transaction also brings this session's voter up to date.
    commitAsLeader();
    StagedEpoch.complete(session(), latest.disks());
    return EpochPointerState.fromBytes(
        ZooKeeperClients.call(
            () -> curator.getData().storingStatIn(stat).forPath(EpochPointerState.ZNODE)));
  }

  private ZooKeeper session() throws IOException {
    return ZooKeeperClients.call(curator.getZookeeperClient()::getZooKeeper);
  }

  private static Op set(EpochPointerState pointer, int version) {
    return Op.setData(EpochPointerState.ZNODE, pointer.toBytes(), version);
  }

  private void awaitEndOfLeases(int announced) throws IOException {
    ZooKeeperClients.call(
        () -> {
          ReadLeases.awaitEnd(curator.getZookeeperClient().getZooKeeper(), announced);
          return null;
        });
  }

  private void commitAsLeader(Op... changes) throws IOException, DeposedException {
    String leader =
        leaderZnode.orElseThrow(() -> new DeposedException("this process does not lead"));
    List<Op> ops = new ArrayList<>(List.of(Op.check(leader, -1)));
    ops.addAll(List.of(changes));
    try {
      ZooKeeperClients.call(() -> curator.getZookeeperClient().getZooKeeper().multi(ops));
    } catch (IOException e) {
      if (e.getCause() instanceof KeeperException refusal
          && refusal.getResults() != null
          && refusal.getResults().get(0) instanceof OpResult.ErrorResult check
          && check.getErr() == KeeperException.Code.NONODE.intValue()) {
        throw new DeposedException("the leader's znode %s is gone".formatted(leader));
      }
      throw e;
    }
  }
}
