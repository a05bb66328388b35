package coref.distributor.disk;

import coref.common.Periodic;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.log.Cut;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochAges;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retires old snapshots, deletes the blobs that no retained one needs, and trims the log. It has a
 * thread of its own, so that epochs do not wait for it.
 *
 * <p>Let L be any snapshot that was published. A later one consists of L's blobs and of blobs
 * written for epochs after L. So a blob written for L or earlier, which no retained snapshot up to
 * L names, is garbage for good. That stays true however stale L is, and so a deposed distributor, a
 * duplicate task or a publish with an unknown outcome can do no harm here.
 *
 * <p>Most of what an epoch replaces is summaries and indexes, and ten minutes of those would fill
 * the disks. So a retained snapshot always keeps its {@link TableFamily#RECORD}, but the rest only
 * while that takes little space.
 *
 * <p>A snapshot that is being exported outlasts the retention, until a purge: see {@link
 * HeldSnapshots}.
 */
public final class GarbageCollector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);

  /** Listing the blobs of a cluster is not cheap. */
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(5);

  private static final Duration MIN_INTERVAL = Duration.ofMillis(100);

  /** Nodes repair only the files that they have been told of, so they are told soon. */
  private static final Duration CATALOGUE_INTERVAL = Duration.ofMillis(500);

  /** How long a snapshot stays whole after the next, whatever room it takes. */
  public static final Duration FULL_RETENTION = Duration.ofSeconds(30);

  /** Beyond that, old snapshots may keep this much besides their record. */
  public static final long SPARE_BYTES_PER_SHARD = 4 << 20;

  /** Lets the queries finish that began before a purge was published. */
  private static final Duration PURGE_GRACE = Duration.ofSeconds(2);

  /** The ages are recorded to within this fraction of the retention. */
  private static final int AGE_STEPS = 256;

  private final Storage storage;
  private final long retentionNanos;
  private final long purgeRetentionNanos;
  private final LongSupplier clock;
  private final HeldSnapshots held;
  private final Thread thread;
  private final long ticksPerCollection;
  private long ticks;

  /**
   * When each epoch was first seen to be published, or as much earlier as the distributors before
   * this one have counted. That is never before it was, so no snapshot is retired too early.
   */
  private final NavigableMap<Long, Long> seenAt = new TreeMap<>();

  private final long startedAt;
  private boolean agesInherited;

  private BackupHolds backups = BackupHolds.NONE;
  private volatile Manifest newest;
  private volatile boolean closed;

  /** A purge needs the room of the snapshots before this epoch. */
  private volatile long roomNeededBefore;

  /** Those of the epochs up to {@link #indexed}, but for the {@link #unread}. */
  private final ReferencedBlobs referenced = new ReferencedBlobs();

  private final NavigableSet<Long> unread = new TreeSet<>();

  /** A purge has left no retained snapshot that names a blob from before this epoch. */
  private long retainedSince;

  private long indexed = -1;

  /**
   * The epoch at which the {@link SegmentCatalogue} was last updated, or -1 if that is outdated.
   */
  private long catalogued = -1;

  private long trimmed = -1;
  private long retired = -1;
  private long stripped = -1;
  private long collectedErasures;

  /** The streams that there were after the purge of {@link #sealedFor} erasures. */
  private Set<Long> sealed = Set.of();

  private long sealedFor;

  /** The clock is monotonic, in nanoseconds. */
  public GarbageCollector(Storage storage, Duration retention, LongSupplier clock) {
    this(storage, retention, Duration.ZERO, clock);
  }

  /**
   * A purge that nobody has asked for cuts the retention short only if a quarter of its deadline is
   * less.
   */
  public GarbageCollector(
      Storage storage, Duration retention, Duration erasureDeadline, LongSupplier clock) {
    this.purgeRetentionNanos =
        Math.min(
            retention.toNanos(), Math.max(PURGE_GRACE.toNanos(), erasureDeadline.toNanos() / 4));
    this.storage = storage;
    this.retentionNanos = retention.toNanos();
    this.clock = clock;
    this.held = new HeldSnapshots(retention, clock, () -> backups.pinnedEpochs());
    this.startedAt = clock.getAsLong();
    long interval =
        Math.max(MIN_INTERVAL.toNanos(), Math.min(MAX_INTERVAL.toNanos(), retentionNanos / 4));
    this.ticksPerCollection = Math.max(1, interval / CATALOGUE_INTERVAL.toNanos());
    this.thread =
        Periodic.thread("collector", Duration.ofNanos(interval / ticksPerCollection), this::tick);
  }

  /** Call it before {@link #start}. */
  public void leaveFor(BackupHolds holds) {
    backups = holds;
  }

  public void start() {
    thread.start();
  }

  /** Takes note of a snapshot that is known to be published. */
  public synchronized void onPublished(Manifest published) {
    if (newest == null || published.epoch() > newest.epoch()) {
      seenAt.put(published.epoch(), clock.getAsLong());
      newest = published;
      storage.blobs().catalogue().onPublished(published.epoch());
    }
  }

  /** Gives up the retention of all that the newest snapshot has replaced, for a purge's sake. */
  public void makeRoom() {
    roomNeededBefore = newest.epoch();
  }

  private void tick() {
    try {
      if (++ticks % ticksPerCollection == 0) {
        collect();
      } else {
        updateCatalogueIfDue();
      }
    } catch (IOException | RuntimeException e) {
      if (!closed) {
        LOG.warn("collection failed, and will be repeated: {}", e.toString());
      }
    } catch (DeposedException e) {
      LOG.debug("collection ends: {}", e.toString());
      closed = true;
    }
    if (closed) {
      thread.interrupt(); // A library may have swallowed the interrupt of `close`.
    }
  }

  public void collect() throws IOException, DeposedException {
    shareAges();
    long expired = publishedFor(retentionNanos);
    long dated = publishedFor(FULL_RETENTION.toNanos());
    Manifest latest = newest;
    if (latest == null) {
      return;
    }
    ErasureState erasures = latest.erasures();
    long beyondGrace = publishedFor(Math.min(retentionNanos, PURGE_GRACE.toNanos()));
    expired = Math.max(expired, Math.min(beyondGrace, Math.min(roomNeededBefore, latest.epoch())));
    if (expired > retired
        && storage.pointer().progress().dataLoss().count(DataLoss.Kind.RECORD) > 0) {
      expired = retired; // A salvage finds rows of a lost segment in the snapshot before it.
    }
    Set<Long> leased =
        held.wantedEpochs(storage.pointer().leases(), latest).tailSet(roomNeededBefore);
    boolean released = !held.areAllIn(leased);
    if (expired > retired || dated > stripped || !unread.isEmpty() || released) {
      long oldest = storage.pointer().oldest();
      if (released || (expired > retired && expired > oldest)) {
        backups.saveCutsBefore(expired);
        storage.pointer().retireBefore(Math.max(expired, oldest), leased, roomNeededBefore);
      }
      index(latest);
      referenced.stripBefore(dated, SPARE_BYTES_PER_SHARD * latest.sharding().shards());
      deleteBlobs(latest);
      retired = expired;
      stripped = dated;
    }
    if (latest.epoch() > trimmed) {
      Cut unneeded = backups.releaseLog(latest, /* forPurge= */ false);
      storage.log().trim(unneeded);
      trimmed = unneeded.equals(latest.cut()) ? latest.epoch() : trimmed;
    }
    if (erasures.rewritten() > collectedErasures) {
      collectedErasures = storage.pointer().purges().collected();
    }
    if (erasures.rewritten() > collectedErasures
        && (erasures.wanted() > collectedErasures ? beyondGrace : publishedFor(purgeRetentionNanos))
            >= erasures.purgedEpoch()) {
      collectPurged(latest);
    }
    updateCatalogueIfDue();
  }

  private void updateCatalogueIfDue() throws IOException {
    Manifest latest = newest;
    if (latest != null
        && latest.epoch() > catalogued
        && storage.blobs().catalogue().isReadyForUpdate()) {
      index(latest);
      updateCatalogue(latest);
    }
  }

  private void updateCatalogue(Manifest latest) {
    long lastUnread = Math.max(held.lastUnread(), unread.isEmpty() ? -1 : unread.last());
    storage
        .blobs()
        .catalogue()
        .update(latest, Stream.concat(referenced.segments(), held.segments()), lastUnread);
    catalogued = latest.epoch();
  }

  /**
   * After a purge, deletes all that is older, whatever the retention. It takes several calls if the
   * log's streams hold mentions that no snapshot has yet.
   */
  private void collectPurged(Manifest latest) throws IOException, DeposedException {
    ErasureState erasures = latest.erasures();
    if (sealedFor < erasures.rewritten()) {
      sealed = storage.log().streams();
      storage.log().seal(sealed);
      sealedFor = erasures.rewritten();
    }
    storage.pointer().retireBefore(erasures.purgedEpoch());
    index(latest);
    deleteBlobs(latest);
    updateCatalogue(latest);
    storage.log().trim(backups.releaseLog(latest, /* forPurge= */ true));
    if (Collections.disjoint(sealed, storage.log().streams())
        && storage.blobs().list().stream()
            .allMatch(blob -> blob.epoch() >= erasures.rewrittenEpoch())
        && !storage.blobs().catalogue().namesSegmentBefore(erasures.rewrittenEpoch())) {
      storage.pointer().purges().markCollected(erasures);
      LOG.info("the log and the blobs hold nothing of the first {} erasures", erasures.rewritten());
    }
  }

  /**
   * Deletes what failed attempts have written, which would otherwise fill the disks for as long as
   * attempts fail. The caller must have no attempt under way, and no publish of unknown outcome.
   *
   * <p>The order makes it safe. Whatever is listed before this distributor is confirmed to lead was
   * written for it or for an earlier one, and those can publish nothing after that.
   *
   * @return the blobs that it has deleted
   */
  public List<Long> discardAttempts() throws IOException, DeposedException {
    return discardAttempts(Set.of());
  }

  /** The same, but for these blobs. */
  public List<Long> discardAttempts(Set<Long> kept) throws IOException, DeposedException {
    Stream<BlobStore.ListedBlob> listed =
        Stream.concat(
            storage.blobs().list().stream(),
            storage.blobs().catalogue().listUnpublished().stream());
    storage.pointer().retireBefore(0);
    long published = storage.pointer().latest().epoch();
    return delete(
        listed,
        blob ->
            blob.epoch() > published
                && blob.epoch() < BlobStore.STAGED_SURVEY
                && !kept.contains(blob.id()));
  }

  private List<Long> delete(
      Stream<BlobStore.ListedBlob> listed, Predicate<BlobStore.ListedBlob> garbage)
      throws IOException {
    List<Long> ids = listed.filter(garbage).map(BlobStore.ListedBlob::id).toList();
    storage.blobs().deleteAll(ids);
    return ids;
  }

  /** Or else a distributor that changed often would never retire anything. */
  private void shareAges() throws DeposedException {
    try {
      if (!agesInherited && newest != null) {
        inherit(storage.pointer().progress().ages());
      }
      if (agesInherited && retired < newest.epoch() && newest.epoch() > 0) {
        storage.pointer().progress().record(ages());
      }
    } catch (IOException e) {
      LOG.debug("The epochs' ages are not shared for now: {}", e.toString());
    }
  }

  private synchronized void inherit(EpochAges ages) {
    long found = seenAt.firstKey();
    ages.nanos()
        .forEach(
            (epoch, nanos) -> {
              if (epoch <= found) {
                seenAt.put(epoch, startedAt - nanos);
              }
            });
    agesInherited = true;
  }

  /** Of the newest epoch in each step. */
  private synchronized EpochAges ages() {
    long now = clock.getAsLong();
    long step = Math.max(1, retentionNanos / AGE_STEPS);
    Set<Long> steps = new HashSet<>();
    Map<Long, Long> nanos = new TreeMap<>();
    seenAt
        .descendingMap()
        .forEach(
            (epoch, seen) -> {
              if (steps.add(Math.min(now - seen, retentionNanos) / step)) {
                nanos.put(epoch, now - seen);
              }
            });
    return new EpochAges(nanos);
  }

  /** The newest epoch that has been published for so long, or 0. */
  private synchronized long publishedFor(long nanos) {
    long now = clock.getAsLong();
    long epoch = 0;
    for (var seen : seenAt.entrySet()) {
      if (now - seen.getValue() >= nanos) {
        epoch = seen.getKey();
      }
    }
    seenAt.headMap(Math.min(retired, stripped)).clear();
    return epoch;
  }

  private void index(Manifest latest) throws IOException {
    catalogued = -1;
    // Another distributor may have retired even `latest`, whose blobs live on in snapshots not seen
    // here.
    long oldest = Math.min(storage.pointer().oldest(), latest.epoch());
    held.update(storage.pointer(), latest);
    for (long epoch = Math.max(oldest, indexed + 1); epoch <= latest.epoch(); epoch++) {
      unread.add(epoch);
      indexed = epoch;
    }
    unread.headSet(oldest).clear();
    // A manifest is cheapest after the one before it. Past a failure, the newest matter most.
    if (!readUntilFailure(unread, latest)) {
      readUntilFailure(unread.tailSet(unread.first(), false).descendingSet(), latest);
    }
    referenced.retireBefore(oldest);
    retainedSince =
        oldest >= latest.erasures().purgedEpoch() ? latest.erasures().rewrittenEpoch() : 0;
  }

  /** Takes these epochs off the unread in their order, and returns whether that was all. */
  private boolean readUntilFailure(NavigableSet<Long> epochs, Manifest latest) {
    try {
      for (; !epochs.isEmpty(); epochs.pollFirst()) {
        long epoch = epochs.first();
        referenced.add(
            epoch == latest.epoch()
                ? latest
                : storage.pointer().at(epoch).orElseThrow(() -> new IOException("It is retired")));
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn(
          "Epoch {} cannot be read, so all older blobs stay: {}", epochs.first(), e.toString());
    }
    return epochs.isEmpty();
  }

  /** A manifest that cannot be read may name any blob of its own epoch or an earlier one. */
  private boolean mayBeReferenced(BlobStore.ListedBlob blob) {
    return referenced.contains(blob.id())
        || held.mayNeed(blob)
        || (blob.epoch() >= retainedSince && unread.ceiling(blob.epoch()) != null);
  }

  private void deleteBlobs(Manifest latest) throws IOException, DeposedException {
    Set<Long> manifests = storage.pointer().manifestBlobs();
    delete(
        storage.blobs().list().stream(),
        blob ->
            (blob.isStaged() ? !latest.isEmpty() : blob.epoch() <= latest.epoch())
                && !mayBeReferenced(blob)
                && !manifests.contains(blob.id()));
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    boolean interrupted = Thread.interrupted();
    try {
      thread.join(10_000);
    } catch (InterruptedException e) {
      interrupted = true;
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
