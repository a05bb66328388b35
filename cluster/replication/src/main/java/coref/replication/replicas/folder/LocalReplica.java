package coref.replication.replicas.folder;

import com.google.common.primitives.Longs;
import coref.config.NodeAddress;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.CopyState;
import coref.replication.replicas.FolderSummary;
import coref.replication.replicas.PlanStamp;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaOrders;
import coref.replication.replicas.ReplicaPeer;
import coref.replication.replicas.ReplicaReport;
import coref.store.lsm.SegmentCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A node's own end of the protocol. It never talks to ZooKeeper. Thread-safe. */
public final class LocalReplica implements ReplicaPeer {
  /** The most ids of one kind in a report. The others follow when these have been dealt with. */
  private static final int MAX_REPORTED = 1 << 16;

  /** How long a completed pass vouches for the folder. Several fit into this time. */
  private static final Duration PASS_VALIDITY = Duration.ofSeconds(30);

  /**
   * The last pass that has ended.
   *
   * @param compared whether it had orders, and compared the whole folder with them
   */
  private record Pass(long endedAt, boolean compared, Optional<String> failure) {}

  private final ReplicaNetwork network;
  private final ReplicaFolder folder;
  private final Path cache;
  private final StandingOrders orders;
  private final MissingFileFetcher fetcher;
  private final FolderReconciler reconciler;
  private final PurgeWatch purge;
  private final FolderCapacity capacity;
  private final RelayCache relayed;

  /** The newest epoch when this process got its first orders, or -1 before that. */
  private final AtomicLong epochAtStart = new AtomicLong(-1);

  private volatile Pass lastPass;
  private volatile boolean hasBeenWhole;
  private volatile boolean firstTermAllowed;

  /**
   * @param cache the folder in which the node's other processes write and fetch segments
   */
  public LocalReplica(
      NodeAddress self,
      ReplicaFolder folder,
      HistoryFile historyFile,
      Path cache,
      ReplicaNetwork network)
      throws IOException {
    this.folder = folder;
    this.cache = cache;
    this.network = network;
    this.lastPass = new Pass(network.now(), false, Optional.empty());
    this.orders = new StandingOrders(new FollowedHistory(historyFile), folder);
    this.fetcher =
        new MissingFileFetcher(
            folder, network, it -> SegmentCache.fileIn(cache, it.id(), it.checksum()));
    this.reconciler = new FolderReconciler(folder, orders, network, self, fetcher);
    this.purge = new PurgeWatch(folder);
    this.capacity = new FolderCapacity(folder, network);
    this.relayed = new RelayCache(folder, network);
  }

  /** One pass of the loop, for one thread only. Returns whether the next should follow at once. */
  public boolean reconcile() throws IOException {
    boolean hasOrders = orders.get().isPresent();
    boolean busy;
    try {
      folder.takeCheckRequests().forEach(this::recheck);
      busy = reconciler.pass();
    } catch (IOException | UncheckedIOException e) {
      lastPass = new Pass(network.now(), false, Optional.of(e.toString()));
      throw e;
    }
    lastPass = new Pass(network.now(), hasOrders, Optional.empty());
    if (!hasBeenWhole) {
      FolderSummary now = summary();
      long needed = epochAtStart.get();
      hasBeenWhole = needed >= 0 && now.epoch() >= needed && now.lacking() == 0;
    }
    return busy;
  }

  /** Whether the node has caught up since its start, and trusts its distributor. */
  public boolean hasCaughtUp() {
    return hasBeenWhole && !orders.inDoubt();
  }

  /**
   * Whether the disk has followed no distributor, and has not been {@linkplain #allowFirstTerm
   * allowed to}.
   */
  public boolean awaitsFirstTerm() {
    return orders.term() == 0 && !firstTermAllowed;
  }

  /**
   * A disk without a history may yet hold files, from the time of the ledgers. So something else
   * has to show first that the cluster has not gone back.
   */
  public void allowFirstTerm() {
    firstTermAllowed = true;
  }

  /** Refuses files from before the epoch of the last purge. */
  public void refuseBefore(long epoch) {
    folder.refuseBefore(epoch);
  }

  /** Whether all files are gone that were deleted for the purge of so many erasures. */
  public boolean isCleanOf(long erasures) throws IOException {
    return purge.isClean(erasures, orders.get());
  }

  @Override
  public void write(BlobFile file, long upload, long offset, byte[] chunk) throws IOException {
    Path partial = folder.incoming(file.id(), upload);
    boolean awaitsMore = false;
    try {
      requireInService();
      folder.requireRoomForNewFile(file.bytes() - offset);
      awaitsMore = !folder.receiving(partial).append(file, offset, chunk);
      if (!awaitsMore) {
        folder.add(file, partial);
      }
    } finally {
      if (!awaitsMore) {
        folder.delete(partial);
      }
    }
  }

  @Override
  public void link(BlobFile file, Path written) throws IOException {
    requireInService();
    folder.requireRoomForNewFile(0);
    if (!Files.isSameFile(written.getParent(), cache)) {
      throw new IOException(written + " is not in " + cache);
    }
    Path link = Files.createLink(folder.newIncoming(file.id()), written);
    try {
      if (!file.isAt(link)) {
        throw new IOException(written + " is damaged");
      }
      folder.add(file, link);
    } finally {
      Files.deleteIfExists(link);
    }
  }

  private void requireInService() throws IOException {
    if (orders.get().filter(it -> it.orders().draining()).isPresent()) {
      throw new IOException("this node is being drained");
    }
  }

  @Override
  public Optional<byte[]> read(long id, long offset, int length) throws IOException {
    return folder.read(id, offset, length);
  }

  @Override
  public byte[] relay(BlobFile file, List<NodeAddress> sources, long offset) throws IOException {
    return relayed.chunk(file, sources, offset);
  }

  @Override
  public List<Long> holding(List<Long> ids) {
    return ids.stream().filter(folder::holds).toList();
  }

  @Override
  public List<Long> verified(List<BlobFile> files) {
    files.forEach(folder::forgetIfChanged);
    return files.stream().map(BlobFile::id).filter(folder::isVerified).toList();
  }

  @Override
  public List<CopyState> inspect(List<BlobFile> files) {
    return files.stream().map(folder::verify).toList();
  }

  /** Reads a copy that another process of this node has found damaged. */
  private void recheck(long id) {
    orders.get().flatMap(it -> it.wanted().get(id)).ifPresent(it -> folder.verify(it.file()));
  }

  @Override
  public List<Long> vouch(PlanStamp stamp, List<Long> ids) {
    Optional<WantedFiles> owned = orders.ownedUnder(stamp);
    return ids.stream()
        .flatMap(id -> owned.flatMap(files -> files.get(id)).stream())
        .filter(it -> folder.verify(it.file()) == CopyState.INTACT)
        .map(WantedFiles.WantedFile::id)
        .toList();
  }

  @Override
  public ReplicaReport follow(ReplicaOrders next) throws IOException {
    Optional<StandingOrders.InForce> inForce =
        awaitsFirstTerm() ? Optional.empty() : orders.accept(next);
    if (inForce.isEmpty()) {
      return ReplicaReport.empty(orders.term());
    }
    epochAtStart.compareAndSet(-1, next.published());
    WantedFiles wanted = inForce.get().wanted();
    long[] unwanted = unwanted(wanted).toArray();
    LongStream strays =
        Arrays.stream(unwanted).filter(id -> !BlobFile.isAfter(id, next.wanted().epoch()));
    LongStream unobtainable =
        unverified(wanted)
            .filter(it -> it.current() && fetcher.isUnobtainable(it.id()))
            .mapToLong(WantedFiles.WantedFile::id);
    boolean drainWaits =
        next.draining()
            && Arrays.stream(unwanted).anyMatch(id -> BlobFile.isAfter(id, next.published()));
    long[] withoutRoom =
        fetcher.withoutRoom().filter(wanted::contains).limit(MAX_REPORTED).toArray();
    return new ReplicaReport(
        next.stamp().term(),
        next.wanted().digest(),
        Longs.asList(strays.limit(MAX_REPORTED).toArray()),
        Longs.asList(unobtainable.limit(MAX_REPORTED).toArray()),
        drainWaits || purge.awaitsFileAfter(next.published()),
        capacity.spareShards(withoutRoom.length > 0, wanted),
        Longs.asList(withoutRoom),
        fetcher.hasFilesToFetch(wanted));
  }

  private LongStream unwanted(WantedFiles wanted) throws IOException {
    return Arrays.stream(folder.list()).filter(id -> !wanted.contains(id));
  }

  private Stream<WantedFiles.WantedFile> unverified(WantedFiles wanted) {
    return wanted.all().stream().filter(it -> !folder.isVerified(it.id()));
  }

  @Override
  public List<Long> listAfter(long epoch) throws IOException {
    return Longs.asList(
        Arrays.stream(folder.list()).filter(id -> BlobFile.isAfter(id, epoch)).toArray());
  }

  @Override
  public void discard(long term, List<Long> ids) throws IOException {
    for (long id : ids) {
      orders.deleteUnpublished(term, id);
    }
  }

  /**
   * Copies count only after a recent pass that was completed, so a folder that is gone, fails or
   * hangs has none. A file of an older snapshot that nobody has is not called lacking, since no
   * repair can help it.
   */
  @Override
  public FolderSummary summary() throws IOException {
    Pass pass = lastPass;
    boolean expired = network.hasPassed(PASS_VALIDITY, pass.endedAt);
    List<String> problems = problems(pass, expired);
    Optional<StandingOrders.InForce> inForce = orders.get();
    if (inForce.isEmpty() || !pass.compared || expired) {
      return FolderSummary.unknown(problems);
    }
    ReplicaOrders last = inForce.get().orders();
    WantedFiles wanted = inForce.get().wanted();
    Set<Long> spared = Set.copyOf(last.verdicts().spared());
    return new FolderSummary(
        last.stamp().version(),
        last.wanted().epoch(),
        unverified(wanted).filter(it -> it.current() || !fetcher.isGivenUp(it.id())).count(),
        last.draining()
            ? unwanted(wanted)
                .filter(id -> !spared.contains(id) && !folder.isUndeletable(id))
                .count()
            : 0,
        problems);
  }

  private List<String> problems(Pass pass, boolean expired) {
    List<String> problems = new ArrayList<>();
    if (pass.failure.isPresent()) {
      problems.add(
          "Its files cannot be checked, and do not count as copies. Check its disk: "
              + pass.failure.get());
    } else if (expired) {
      problems.add(
          "The check of its files is taking over %d s. They do not count as copies until it ends."
              .formatted(PASS_VALIDITY.toSeconds()));
    } else {
      problems.addAll(capacity.warnings());
    }
    List<Path> undeletable = folder.undeletable();
    if (!undeletable.isEmpty()) {
      problems.add(
          "It cannot delete %d of its files, such as %s. Check its disk."
              .formatted(undeletable.size(), undeletable.get(0)));
    }
    return problems;
  }
}
