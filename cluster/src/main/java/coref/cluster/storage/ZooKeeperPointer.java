package coref.cluster.storage;

import coref.cluster.zookeeper.ZooKeepers;
import coref.store.snapshot.Attempts;
import coref.store.snapshot.Damage;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.IdleProgress;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.data.Stat;

/**
 * The epoch pointer is a znode, and each retained manifest is two: whole, and in outline. Every
 * change is one transaction, which checks that the caller still leads and that the pointer is as it
 * was read.
 */
final class ZooKeeperPointer implements EpochPointer {
  private static final int RETIRE_AT_ONCE = 500;

  private final CuratorFramework curator;
  private final LatestEpoch latest;
  private final Optional<String> leaderZnode;

  ZooKeeperPointer(CuratorFramework curator, LatestEpoch latest, Optional<String> leaderZnode) {
    this.curator = curator;
    this.latest = latest;
    this.leaderZnode = leaderZnode;
  }

  @Override
  public Manifest latest() throws IOException {
    return latest.read().manifest();
  }

  @Override
  public Optional<Manifest> latestIfKnown() {
    return latest.leasedAt(System.nanoTime()).map(LatestEpoch.Reading::manifest);
  }

  @Override
  public Optional<Manifest> at(long epoch) throws IOException {
    Pointer pointer = latest.read().pointer();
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
    Pointer now = readAsLeader(stat);
    byte[] manifest = next.toBytes();
    String znode = Pointer.manifestZnode(next.epoch());
    if (now.epoch() == next.epoch()
        && Arrays.equals(manifest, ZooKeepers.call(() -> curator.getData().forPath(znode)))) {
      return; // An earlier call, whose outcome was unknown, went through.
    }
    if (now.epoch() != next.previousEpoch()) {
      throw new DeposedException(
          "epoch %d cannot follow epoch %d".formatted(next.epoch(), now.epoch()));
    }
    commitAsLeader(set(new Pointer(now.epoch(), now.oldest(), true), stat.getVersion()));
    awaitEndOfLeases(stat.getVersion() + 1);
    // The retained epochs have no gap, so a restore retires those of the empty service.
    boolean skips = next.epoch() > now.epoch() + 1;
    long oldest = skips ? next.epoch() : now.oldest();
    List<Op> ops = new ArrayList<>();
    ops.add(set(new Pointer(next.epoch(), oldest, false), stat.getVersion() + 1));
    ops.add(LatestEpoch.create(znode, manifest));
    ops.add(LatestEpoch.create(Pointer.outlineZnode(next.epoch()), next.toOutline()));
    for (long empty = now.oldest(); skips && empty <= now.epoch(); empty++) {
      ops.add(Op.delete(Pointer.manifestZnode(empty), -1));
      ops.add(Op.delete(Pointer.outlineZnode(empty), -1));
    }
    commitAsLeader(ops.toArray(Op[]::new));
    latest.published(next);
  }

  /** Never between the two steps of a publish, whose second step it would make fail. */
  @Override
  public synchronized void retireBefore(long epoch) throws IOException, DeposedException {
    Stat stat = new Stat();
    Pointer now = readAsLeader(stat);
    long target = Math.min(epoch, now.epoch());
    int version = stat.getVersion();
    for (long oldest = now.oldest(); oldest < target; ) {
      List<Op> ops = new ArrayList<>();
      for (; oldest < target && ops.size() < RETIRE_AT_ONCE; oldest++) {
        ops.add(Op.delete(Pointer.manifestZnode(oldest), -1));
        ops.add(Op.delete(Pointer.outlineZnode(oldest), -1));
      }
      ops.add(set(new Pointer(now.epoch(), oldest, now.moving()), version++));
      commitAsLeader(ops.toArray(Op[]::new));
    }
  }

  @Override
  public Attempts attempts() throws IOException {
    return read(Pointer.ATTEMPTS).map(Attempts::fromBytes).orElse(Attempts.NONE);
  }

  @Override
  public void record(Attempts attempts) throws IOException, DeposedException {
    writeAsLeader(Pointer.ATTEMPTS, attempts.toBytes());
  }

  @Override
  public IdleProgress idleProgress() throws IOException {
    return read(Pointer.IDLE_SEARCH).map(IdleProgress::fromBytes).orElse(IdleProgress.NONE);
  }

  @Override
  public void record(IdleProgress progress) throws IOException, DeposedException {
    writeAsLeader(Pointer.IDLE_SEARCH, progress.toBytes());
  }

  @Override
  public Damage damage() throws IOException {
    Optional<byte[]> stored = read(Pointer.DAMAGE);
    return stored.isEmpty() ? Damage.NONE : Damage.fromBytes(stored.get());
  }

  @Override
  public void record(Damage damage) throws IOException, DeposedException {
    writeAsLeader(Pointer.DAMAGE, damage.toBytes());
  }

  @Override
  public Damage.Consent consent() throws IOException {
    Optional<byte[]> stored = read(Pointer.CONSENT);
    return stored.isEmpty() ? Damage.Consent.NONE : Damage.Consent.fromBytes(stored.get());
  }

  @Override
  public void consent(Damage.Consent consent) throws IOException {
    ZooKeepers.call(() -> curator.create().orSetData().forPath(Pointer.CONSENT, consent.toBytes()));
  }

  private Optional<byte[]> read(String znode) throws IOException {
    return ZooKeepers.call(
        () -> {
          try {
            return Optional.of(curator.getData().forPath(znode));
          } catch (KeeperException.NoNodeException e) {
            return Optional.empty();
          }
        });
  }

  private void writeAsLeader(String znode, byte[] bytes) throws IOException, DeposedException {
    boolean exists = ZooKeepers.call(() -> curator.checkExists().forPath(znode)) != null;
    commitAsLeader(exists ? Op.setData(znode, bytes, -1) : LatestEpoch.create(znode, bytes));
  }

  @Override
  public void requestRefit() throws IOException {
    latest.read();
    ZooKeepers.call(() -> curator.setData().forPath(Pointer.REFITS));
  }

  /** It may lag, which only puts a refit off until the next call. */
  @Override
  public long refitRequests() throws IOException {
    Stat refits = ZooKeepers.call(() -> curator.checkExists().forPath(Pointer.REFITS));
    return refits == null ? 0 : refits.getVersion();
  }

  @Override
  public void requestRetry() throws IOException {
    latest.read();
    ZooKeepers.call(() -> curator.create().orSetData().forPath(Pointer.RETRIES));
  }

  /** The first request creates the znode, and each later one raises its version. */
  @Override
  public long retryRequests() throws IOException {
    Stat retries = ZooKeepers.call(() -> curator.checkExists().forPath(Pointer.RETRIES));
    return retries == null ? 0 : retries.getVersion() + 1;
  }

  @Override
  public long nextTicket() throws IOException {
    latest.read();
    return ZooKeepers.call(() -> curator.setData().forPath(Pointer.TICKETS)).getVersion();
  }

  private Pointer readAsLeader(Stat stat) throws IOException, DeposedException {
    // The transaction also brings this session's voter up to date.
    commitAsLeader();
    return Pointer.fromBytes(
        ZooKeepers.call(() -> curator.getData().storingStatIn(stat).forPath(Pointer.ZNODE)));
  }

  private static Op set(Pointer pointer, int version) {
    return Op.setData(Pointer.ZNODE, pointer.toBytes(), version);
  }

  private void awaitEndOfLeases(int announced) throws IOException {
    ZooKeepers.call(
        () -> {
          Leases.awaitEnd(curator.getZookeeperClient().getZooKeeper(), announced);
          return null;
        });
  }

  private void commitAsLeader(Op... changes) throws IOException, DeposedException {
    String leader =
        leaderZnode.orElseThrow(() -> new DeposedException("this process does not lead"));
    List<Op> ops = new ArrayList<>(List.of(Op.check(leader, -1)));
    ops.addAll(List.of(changes));
    try {
      ZooKeepers.call(() -> curator.getZookeeperClient().getZooKeeper().multi(ops));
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
