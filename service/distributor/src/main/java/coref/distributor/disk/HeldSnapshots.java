package coref.distributor.disk;

import static java.util.stream.Collectors.toCollection;

import coref.store.BlobStore;
import coref.store.snapshot.EpochLeases;
import coref.store.snapshot.EpochPin;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshots that {@link EpochLeases} keep beyond the retention. Each keeps only the blobs that
 * an export reads, and the epochs after it are retired as usual. A snapshot that has an {@link
 * EpochPin}, or that a backup is copying, keeps all of its blobs.
 */
final class HeldSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(HeldSnapshots.class);

  /** However short the retention is, a lease outlasts a few failed renewals. */
  private static final Duration MIN_IDLE_LIMIT = Duration.ofSeconds(20);

  /** A longer wait may have been an outage, during which no gateway could renew a lease. */
  private static final Duration MAX_STEP = Duration.ofSeconds(10);

  private final long idleLimitNanos;
  private final LongSupplier clock;
  private final Supplier<Set<Long>> beingCopied;
  private final Map<Long, ReferencedBlobs> blobsByEpoch = new HashMap<>();
  private final NavigableSet<Long> unread = new TreeSet<>();
  private long agedAt;

  HeldSnapshots(Duration retention, LongSupplier clock, Supplier<Set<Long>> beingCopied) {
    this.beingCopied = beingCopied;
    this.idleLimitNanos = Math.max(retention.toNanos(), MIN_IDLE_LIMIT.toNanos());
    this.clock = clock;
    this.agedAt = clock.getAsLong();
  }

  /** Ends the leases that have fallen silent. Returns the epochs of the others, and of the pins. */
  NavigableSet<Long> wantedEpochs(EpochLeases leases, Manifest newest) throws IOException {
    long now = clock.getAsLong();
    long elapsed = Math.min(now - agedAt, MAX_STEP.toNanos());
    agedAt = now;
    NavigableSet<Long> wanted = pinnedBy(newest);
    wanted.addAll(leases.age(elapsed, idleLimitNanos));
    return wanted;
  }

  private NavigableSet<Long> pinnedBy(Manifest newest) {
    return Stream.concat(
            newest.provenance().pins().stream().map(EpochPin::epoch), beingCopied.get().stream())
        .collect(toCollection(TreeSet::new));
  }

  /** Whether every snapshot that is held is among these. */
  boolean areAllIn(Set<Long> epochs) {
    return epochs.containsAll(blobsByEpoch.keySet()) && epochs.containsAll(unread);
  }

  /**
   * Learns which snapshots are held. Call it after reading the oldest epoch, so that one which
   * becomes held meanwhile is not missed by both.
   */
  void update(EpochPointer pointer, Manifest newest) throws IOException {
    NavigableSet<Long> pinned = pinnedBy(newest);
    // A pinned snapshot is kept whole from the start, but not once a purge has retired it.
    Set<Long> held = new HashSet<>(pinned.tailSet(pointer.oldest()));
    held.addAll(pointer.held());
    blobsByEpoch.keySet().retainAll(held);
    unread.clear();
    for (long epoch : held) {
      try {
        if (!blobsByEpoch.containsKey(epoch)) {
          ReferencedBlobs blobs = new ReferencedBlobs();
          pointer.at(epoch).ifPresent(blobs::add);
          if (!pinned.contains(epoch)) {
            blobs.stripBefore(Long.MAX_VALUE, 0);
          }
          blobsByEpoch.put(epoch, blobs);
        }
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("Epoch {} cannot be read, so all older blobs stay: {}", epoch, e.toString());
        unread.add(epoch);
      }
    }
  }

  Stream<Segment> segments() {
    return blobsByEpoch.values().stream().flatMap(ReferencedBlobs::segments);
  }

  /** The newest of the held epochs whose manifest could not be read, or -1. */
  long lastUnread() {
    return unread.isEmpty() ? -1 : unread.last();
  }

  boolean mayNeed(BlobStore.ListedBlob blob) {
    return unread.ceiling(blob.epoch()) != null
        || blobsByEpoch.values().stream().anyMatch(blobs -> blobs.contains(blob.id()));
  }
}
