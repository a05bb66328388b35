package coref.replication.storage;

import com.google.common.collect.Lists;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.manifests.ManifestPageWriter;
import coref.replication.manifests.PageIndex;
import coref.store.BlobStore;
import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.EpochLeases;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import coref.store.snapshot.PurgeTracker;
import coref.store.snapshot.TicketCounter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The epoch pointer is a znode, and each retained manifest is two: see {@link ManifestZnodes}.
 * Every change is one transaction, which checks that the caller still leads and that the pointer is
 * as it was read. Only the last step of a publish needs no leader: see {@link StagedEpoch}.
 */
final class ZooKeeperEpochPointer implements EpochPointer {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperEpochPointer.class);
  private static final int RETIRE_BATCH_SIZE = 250;

  /** With each publish. More than one, so as to catch up. */
  private static final int MAX_ARCHIVED = 4;

  /**
   * What the retained manifests that could be archived may take of a voter's heap. It grows with
   * the timeouts, as that heap does.
   */
  private static final long UNARCHIVED_BYTES = 16 << 20;

  private final CuratorFramework curator;
  private final EpochPointerReader latest;
  private final PointerZnodes znodes;
  private final PurgeTracker purges;
  private final BlobStore blobs;
  private final ManifestZnodes manifests;
  private volatile boolean hasAnnounced;

  /** By epoch, as far as they have been looked up. It has its own lock: that may take long. */
  private final NavigableMap<Long, Long> archives = new TreeMap<>();

  ZooKeeperEpochPointer(
      CuratorFramework curator,
      EpochPointerReader latest,
      BlobStore blobs,
      Optional<String> leaderZnode,
      PurgeTracker purges) {
    this.manifests =
        new ManifestZnodes(
            znode -> ZooKeeperClients.call(() -> curator.getData().forPath(znode)),
            () -> curator.getZookeeperClient().getZooKeeper(),
            blobs);
    this.purges = purges;
    this.blobs = blobs;
    this.curator = curator;
    this.latest = latest;
    this.znodes = new PointerZnodes(curator, latest, leaderZnode);
  }

  /** A leader builds on it, and so completes what its predecessor has staged or not announced. */
  @Override
  public Manifest latest() throws IOException {
    if (znodes.leaderZnode().isEmpty()) {
      return latest.read().manifest();
    }
    if (hasAnnounced) {
      // From then on only this session changes the pointer, so reading it takes no transaction.
      EpochPointerState own =
          EpochPointerState.fromBytes(znodes.read(EpochPointerState.ZNODE).orElseThrow());
      EpochPointerReader.PointerRead read = latest.read();
      if (read.pointer().equals(own) && !own.hasStaged()) {
        return read.manifest();
      }
    }
    latest.announce();
    LedgerZnodes.sync(znodes.session());
    if (latest.read().pointer().hasStaged()) {
      StagedEpoch.complete(znodes.session(), latest.disks());
      latest.announce();
    }
    hasAnnounced = true;
    return latest.read().manifest();
  }

  @Override
  public CompletableFuture<Manifest> latestAsync() throws IOException {
    return znodes.leaderZnode().isEmpty()
        ? latest.readAsync().thenApply(EpochPointerReader.PointerRead::manifest)
        : EpochPointer.super.latestAsync();
  }

  @Override
  public Optional<Manifest> latestAsOfUsers() {
    return latest.ofLastRead();
  }

  @Override
  public Duration pollInterval() {
    return EpochPointer.super.pollInterval().multipliedBy(latest.timeoutFactor());
  }

  @Override
  public Optional<Manifest> at(long epoch) throws IOException {
    if (!latest.read().pointer().retains(epoch)) {
      return Optional.empty();
    }
    try {
      return Optional.of(latest.manifest(epoch));
    } catch (IOException e) {
      if (!latest.read().pointer().retains(epoch)) {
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
  public Set<Long> held() throws IOException {
    return latest.read().pointer().held();
  }

  @Override
  public EpochLeases leases() {
    return new ZooKeeperEpochLeases(curator);
  }

  @Override
  public synchronized void publish(Manifest next) throws IOException, DeposedException {
    Stat stat = new Stat();
    EpochPointerState now = readAsLeader(stat);
    byte[] outline = next.toOutline();
    String znode = EpochPointerState.outlineZnode(next.epoch());
    if (now.epoch() == next.epoch()
        && Arrays.equals(outline, ZooKeeperClients.call(() -> curator.getData().forPath(znode)))) {
      announce(now);
      return; // An earlier call, whose outcome was unknown, went through.
    }
    if (now.epoch() != next.previousEpoch()) {
      throw new DeposedException(
          "epoch %d cannot follow epoch %d".formatted(next.epoch(), now.epoch()));
    }
    ManifestPageWriter.NewPages pages = storePages(now, stat.getVersion(), next, outline.length);
    Map<Long, Long> archived = archiveOld(now, pages.index());
    long durable = latest.disks().await(znodes.session());
    Stream<Long> models = next.resolution().modelAddresses().stream().map(Manifest::blobOfModel);
    List<Long> written =
        Stream.concat(models, archived.values().stream())
            .filter(id -> LedgerIds.epochOf(id) == next.epoch())
            .distinct()
            .toList();
    if (!written.isEmpty()
        && !Lists.transform(blobs.listStaged(next.epoch()), BlobStore.ListedBlob::id)
            .containsAll(written)) {
      throw new DeposedException("ZooKeeper has lost blobs of epoch " + next.epoch());
    }
    List<Op> staging = new ArrayList<>(pages.checks());
    for (var archive : archived.entrySet()) {
      staging.addAll(ManifestZnodes.useArchive(archive.getKey(), archive.getValue(), pageWriter()));
    }
    staging.add(set(now.staging(next.epoch(), durable), stat.getVersion()));
    staging.add(ZooKeeperClients.create(znode, outline));
    staging.add(
        ZooKeeperClients.create(
            EpochPointerState.manifestZnode(next.epoch()), ManifestZnodes.valueOf(next)));
    znodes.commitAsLeader(staging.toArray(Op[]::new));
    if (completeAndRead(stat).epoch() < next.epoch()) {
      throw ThreeDisks.lost();
    }
    latest.published(next);
    // The next cut follows this, so it has every mention that saw the last epoch as the newest.
    latest.announce();
  }

  /** Makes sure that readers find this state of the pointer, or a later one. */
  private void announce(EpochPointerState committed) throws IOException {
    if (!latest.read().pointer().equals(committed)) {
      latest.announce();
    }
  }

  /** It first deletes those that a failed attempt has left. */
  private ManifestPageWriter.NewPages storePages(
      EpochPointerState now, int version, Manifest next, int outlineBytes)
      throws IOException, DeposedException {
    ManifestPageWriter.NewPages pages;
    try {
      pages = pageWriter().encode(latest.manifest(now.epoch()), next, outlineBytes);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (znodes.read(PageIndex.ROOT).isEmpty()) {
      ZooKeeperClients.ensure(curator, PageIndex.ROOT);
    }
    commitEach(pageWriter().delete(List.of(next.epoch())), version);
    commitEach(pages.transactions(), version);
    return pages;
  }

  /** Deletes the pages and parts that no retained epoch needs. */
  private void deleteUnneeded(EpochPointerState now, int version)
      throws IOException, DeposedException {
    ManifestPageWriter pages = pageWriter();
    commitEach(pages.delete(pages.unneeded(now.oldest(), now.epoch(), now.held())), version);
    if (znodes.read(ManifestZnodes.PARTS).isPresent()) {
      for (String name :
          ZooKeeperClients.call(() -> curator.getChildren().forPath(ManifestZnodes.PARTS))) {
        if (!now.retains(ManifestZnodes.epochOfPart(name))) {
          znodes.commitAsLeader(Op.delete(ManifestZnodes.PARTS + "/" + name, -1));
        }
      }
    }
  }

  /** Each fails unless the pointer still has the version for which it was worked out. */
  private void commitEach(List<List<Op>> transactions, int version)
      throws IOException, DeposedException {
    for (List<Op> changes : transactions) {
      Stream<Op> check = Stream.of(Op.check(EpochPointerState.ZNODE, version));
      znodes.commitAsLeader(Stream.concat(check, changes.stream()).toArray(Op[]::new));
    }
  }

  private ManifestPageWriter pageWriter() throws IOException {
    return new ManifestPageWriter(znodes.session());
  }

  /**
   * By epoch, the blobs that take old manifests out of ZooKeeper. An epoch does not wait for them.
   * Readers go on reading the published epoch while the next is staged, so its chain stays.
   */
  private Map<Long, Long> archiveOld(EpochPointerState now, PageIndex next) {
    Map<Long, Long> blobs = new TreeMap<>();
    long keptFrom = next.end() - UNARCHIVED_BYTES * latest.timeoutFactor();
    try {
      long first = Math.max(now.oldest(), manifests.firstUnarchived());
      long end = Math.min(first + MAX_ARCHIVED, pageWriter().firstOfChain(now.epoch()));
      for (long epoch = first; epoch < end && pageWriter().offsetOf(epoch) < keptFrom; epoch++) {
        blobs.put(epoch, manifests.storeArchive(epoch, next.epoch()));
      }
    } catch (IOException e) {
      LOG.warn("An old manifest stays in ZooKeeper for now: {}", e.toString());
    }
    return blobs;
  }

  @Override
  public Set<Long> manifestBlobs() throws IOException, DeposedException {
    // The transaction brings this session's voter up to date.
    znodes.commitAsLeader();
    long end = manifests.firstUnarchived();
    if (end == 0) {
      return Set.of();
    }
    EpochPointerState now = latest.read().pointer();
    long oldest = now.oldest();
    synchronized (archives) {
      archives.headMap(oldest).clear();
      for (long epoch = archives.isEmpty() ? oldest : archives.lastKey() + 1;
          epoch < end;
          epoch++) {
        archives.put(epoch, manifests.archiveOf(epoch));
      }
      Set<Long> blobs = new HashSet<>(archives.values());
      for (long epoch : now.held()) {
        manifests.archiveIfAny(epoch).ifPresent(blobs::add);
      }
      blobs.addAll(pageWriter().archivesBefore(oldest));
      return blobs;
    }
  }

  /** Never between the two steps of a publish, whose second step it would make fail. */
  @Override
  public synchronized void retireBefore(long epoch, Set<Long> kept, long leasedFrom)
      throws IOException, DeposedException {
    Stat stat = new Stat();
    EpochPointerState now = readAsLeader(stat);
    ZooKeeperEpochLeases.Listing leased = new ZooKeeperEpochLeases(curator).list();
    Set<Long> staying = new HashSet<>(kept);
    leased.epochs().stream().filter(it -> it >= leasedFrom).forEach(staying::add);
    long target = Math.min(epoch, now.epoch());
    int version = stat.getVersion();
    long oldest = now.oldest();
    Set<Long> held = new HashSet<>(now.held());
    List<Long> due =
        Stream.concat(
                held.stream().filter(it -> it < target && !staying.contains(it)),
                LongStream.range(oldest, target).boxed())
            .toList();
    for (List<Long> batch : Lists.partition(due, RETIRE_BATCH_SIZE)) {
      List<Op> ops = new ArrayList<>(List.of(leased.isComplete()));
      for (long old : batch) {
        oldest = Math.max(oldest, old + 1);
        if (staying.contains(old)) {
          held.add(old);
        } else {
          held.remove(old);
          ops.add(Op.delete(EpochPointerState.manifestZnode(old), -1));
          ops.add(Op.delete(EpochPointerState.outlineZnode(old), -1));
        }
      }
      ops.add(set(new EpochPointerState(now.epoch(), oldest, held), version++));
      znodes.commitAsLeader(ops.toArray(Op[]::new));
    }
    EpochPointerState retired = new EpochPointerState(now.epoch(), oldest, held);
    announce(retired);
    deleteUnneeded(retired, version);
  }

  @Override
  public DistributorProgress progress() {
    return new ZooKeeperDistributorProgress(znodes);
  }

  @Override
  public OperatorRequests requests() {
    return new ZooKeeperOperatorRequests(znodes, latest);
  }

  @Override
  public TicketCounter tickets() {
    return new ZooKeeperTickets(znodes, latest);
  }

  @Override
  public PurgeTracker purges() {
    return purges;
  }

  private EpochPointerState readAsLeader(Stat stat) throws IOException, DeposedException {
    // The transaction also brings this session's voter up to date.
    znodes.commitAsLeader();
    return completeAndRead(stat);
  }

  private EpochPointerState completeAndRead(Stat stat) throws IOException {
    StagedEpoch.complete(znodes.session(), latest.disks());
    return EpochPointerState.fromBytes(
        ZooKeeperClients.call(
            () -> curator.getData().storingStatIn(stat).forPath(EpochPointerState.ZNODE)));
  }

  private static Op set(EpochPointerState pointer, int version) {
    return Op.setData(EpochPointerState.ZNODE, pointer.toBytes(), version);
  }
}
