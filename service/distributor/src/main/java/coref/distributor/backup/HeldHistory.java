package coref.distributor.backup;

import coref.common.WallClock;
import coref.distributor.disk.BackupHolds;
import coref.store.backup.BackupPoint.PublishedCut;
import coref.store.backup.BackupState;
import coref.store.backup.TargetState;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what the next backup needs: the snapshot that is being copied, the log since each target's
 * last point, and when each epoch since then was published.
 *
 * <p>A cut does not show that a stream was trimmed. So a target's hold is cleared durably before
 * its log is released, and a hold that is still there proves that the log is whole.
 *
 * <p>A replay of that log needs the cut of each epoch, so the cuts are saved before their snapshots
 * are retired.
 */
final class HeldHistory implements BackupHolds {
  private static final Logger LOG = LoggerFactory.getLogger(HeldHistory.class);

  /**
   * A target that is out of reach must not fill the disks. The log may hold a tenth of the corpus,
   * or this many.
   */
  private static final long MIN_HELD_MENTIONS = 1_000_000;

  /**
   * Each stream costs every cut a read, and every manifest a line. A cluster with more shards may
   * have one for each, since each of its gateways can begin a stream at any time.
   */
  private static final int MAX_HELD_STREAMS = 1024;

  /** With more positions of streams in all remembered cuts, every other cut is forgotten. */
  private static final int MAX_POSITIONS = 200_000;

  private static final String NOTES_KIND = "cuts";

  /**
   * A snapshot that stays whole until it is released.
   *
   * @param logSince the log is whole from this epoch's cut on
   */
  record Pinned(Manifest snapshot, long logSince) {}

  /**
   * All that the service held at one time, in milliseconds since 1970.
   *
   * @param acknowledged a cut that was taken after that time, while the snapshot was the newest
   */
  record Moment(Pinned pinned, long time, Cut acknowledged) {}

  private final EpochPointer pointer;
  private final List<Long> pinned = new CopyOnWriteArrayList<>();
  private final NavigableMap<Long, PublishedCut> cuts = new ConcurrentSkipListMap<>();
  private long lastSavedEpoch = -1;

  HeldHistory(EpochPointer pointer) {
    this.pointer = pointer;
  }

  /**
   * Begins again if an epoch is published before the log is cut. The cut might then hold a decision
   * on the entities of that epoch, which no restore could find.
   */
  Moment pinPresent(String address, IngestLog log) throws IOException {
    while (true) {
      Pinned newest = pinNewest(address);
      boolean isStillNewest = false;
      try {
        long now = WallClock.OF_PROCESS.millis();
        Cut acknowledged = log.cut(newest.snapshot.cut());
        isStillNewest = pointer.latest().epoch() == newest.snapshot.epoch();
        if (isStillNewest) {
          return new Moment(newest, now, acknowledged);
        }
      } finally {
        if (!isStillNewest) {
          release(newest.snapshot);
        }
      }
    }
  }

  synchronized Pinned pinNewest(String address) throws IOException {
    Manifest newest = pointer.latest();
    pinned.add(newest.epoch());
    try {
      BackupState state =
          BackupState.update(
              pointer.requests(),
              all ->
                  all.changing(
                      address,
                      it -> it.heldLog() == null ? it.holdingLog(PublishedCut.of(newest)) : it));
      return new Pinned(
          newest, state.target(address).map(it -> it.heldLog().epoch()).orElse(Long.MAX_VALUE));
    } catch (IOException | RuntimeException e) {
      release(newest);
      throw e;
    }
  }

  void release(Manifest snapshot) {
    pinned.remove(Long.valueOf(snapshot.epoch()));
  }

  @Override
  public Set<Long> pinnedEpochs() {
    return Set.copyOf(pinned);
  }

  @Override
  public synchronized Cut releaseLog(Manifest published, boolean forPurge) throws IOException {
    PublishedCut oldest = PublishedCut.of(published);
    for (TargetState target : BackupState.read(pointer.requests()).targets()) {
      PublishedCut held = target.heldLog();
      if (held == null
          || held.epoch() >= published.epoch()
          || published.cut().mentionsSince(held.cut()) == 0) {
        continue;
      }
      if (forPurge || isTooMuch(held.cut(), published)) {
        LOG.info("The log since epoch {} is no longer kept for {}", held.epoch(), target.address());
        var unused =
            BackupState.update(
                pointer.requests(),
                all -> all.changing(target.address(), it -> it.holdingLog(null)));
      } else if (held.epoch() < oldest.epoch()) {
        oldest = held;
      }
    }
    return oldest.cut();
  }

  static boolean isTooMuch(Cut since, Manifest published) {
    return published.cut().mentionsSince(since)
            > Math.max(MIN_HELD_MENTIONS, published.resolution().mentions() / 10)
        || published.cut().streams().keySet().stream()
                .filter(stream -> !since.streams().containsKey(stream))
                .count()
            > Math.max(MAX_HELD_STREAMS, published.sharding().shards());
  }

  /** Remembers the cuts of the retained epochs from that one on, and forgets earlier ones. */
  synchronized void rememberSince(long first) throws IOException {
    if (cuts.isEmpty()) {
      savedCutsBefore(pointer.oldest(), pointer).forEach(it -> cuts.put(it.epoch(), it));
    }
    Manifest newest = pointer.latest();
    long next = cuts.isEmpty() ? first : Math.max(first, cuts.lastKey() + 1);
    for (long epoch = next < newest.epoch() ? Math.max(next, pointer.oldest()) : next;
        epoch < newest.epoch();
        epoch++) {
      pointer
          .at(epoch)
          .ifPresent(snapshot -> cuts.put(snapshot.epoch(), PublishedCut.of(snapshot)));
    }
    cuts.put(newest.epoch(), PublishedCut.of(newest));
    cuts.headMap(first).clear();
    if (cuts.values().stream().mapToInt(it -> 1 + it.cut().streams().size()).sum()
        > MAX_POSITIONS) {
      List<Long> epochs = List.copyOf(cuts.keySet());
      IntStream.iterate(1, at -> at < epochs.size() - 1, at -> at + 2)
          .mapToObj(epochs::get)
          .forEach(cuts::remove);
    }
  }

  /**
   * Saves the cuts up to the newest, so it writes once in each period of retention. A failure must
   * not stop the collector, which may have to free a full disk.
   */
  @Override
  public synchronized void saveCutsBefore(long epoch) {
    if (epoch <= lastSavedEpoch + 1) {
      return;
    }
    try {
      OperatorRequests store = pointer.requests();
      Optional<PublishedCut> hold = BackupState.read(store).oldestHold();
      if (hold.isPresent() && epoch > hold.get().epoch() + 1) {
        rememberSince(hold.get().epoch());
        byte[] next = PublishedCut.toBytes(List.copyOf(cuts.values()));
        if (store.replaceNotes(NOTES_KIND, store.notes(NOTES_KIND), next)) {
          lastSavedEpoch = cuts.lastKey();
        }
      }
    } catch (IOException e) {
      LOG.warn("The cuts before epoch {} are not yet saved: {}", epoch, e.toString());
    }
  }

  /** In the order of their epochs. There are none if their document is damaged. */
  static List<PublishedCut> savedCutsBefore(long epoch, EpochPointer pointer) throws IOException {
    byte[] saved = pointer.requests().notes(NOTES_KIND);
    try {
      return saved.length == 0
          ? List.of()
          : PublishedCut.fromBytes(saved).stream().filter(it -> it.epoch() < epoch).toList();
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("The saved cuts of retired epochs are damaged: {}", e.toString());
      return List.of();
    }
  }

  /** The known cuts after that epoch, up to the snapshot's own. */
  List<PublishedCut> cutsBetween(long after, Manifest snapshot) throws IOException {
    if (after < snapshot.epoch()) {
      rememberSince(0);
    }
    return Stream.concat(
            cuts.subMap(after, false, snapshot.epoch(), false).values().stream(),
            Stream.of(PublishedCut.of(snapshot)))
        .toList();
  }
}
