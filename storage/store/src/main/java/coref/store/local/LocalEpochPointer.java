package coref.store.local;

import coref.common.DurableFiles;
import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.EpochLeases;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import coref.store.snapshot.PurgeTracker;
import coref.store.snapshot.TicketCounter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file for each retained snapshot. The one with the highest number is the newest. */
final class LocalEpochPointer implements EpochPointer {
  private static final Logger LOG = LoggerFactory.getLogger(LocalEpochPointer.class);

  private final Path folder;
  private final PurgeTracker purges;
  private volatile Manifest latest;
  private volatile long oldest;
  private volatile Set<Long> held = Set.of();
  private final LocalEpochLeases leases;
  private final OperatorRequests requests;
  private final TicketCounter tickets;
  private final DistributorProgress progress;

  /** Without a manifest, it starts at epoch 0 if {@code mayBeNew}. */
  LocalEpochPointer(Path folder, int shards, boolean mayBeNew, PurgeTracker purges)
      throws IOException {
    this.purges = purges;
    this.folder = folder;
    this.leases = new LocalEpochLeases(folder.resolve("leases"), this::retains);
    long[] epochs = DurableFiles.numbers(folder, "manifest");
    if (epochs.length > 0) {
      requireNewest(epochs[epochs.length - 1]);
      // A process that was killed may have renamed a manifest and not synced it.
      DurableFiles.sync(folder);
      latest = read(epochs[epochs.length - 1]);
      // A crash while retiring may have left older ones, beyond a gap.
      int first = epochs.length - 1;
      while (first > 0 && epochs[first - 1] == epochs[first] - 1) {
        first--;
      }
      oldest = epochs[first];
      held = Set.copyOf(Arrays.stream(epochs, 0, first).filter(leases::has).boxed().toList());
      noteNewest(latest.epoch());
      if (latest.provenance().format().record() < MirroredFile.FIRST_RECORD) {
        // An older version may have gone on since an upgrade was given up, and it keeps no copies.
        MirroredFile.dropCopies(
            folder, folder.resolve("erasures"), folder.resolveSibling("access"));
      }
    } else if (mayBeNew) {
      latest = Manifest.empty(shards, System.currentTimeMillis());
      DurableFiles.replace(fileOf(0), latest.toBytes());
    } else {
      throw new IOException(folder + " has lost its manifests. Restore the folder from a backup");
    }
    requests = new LocalOperatorRequests(folder, this::latest);
    tickets = new LocalTicketCounter(folder.resolve("tickets"));
    progress = new LocalDistributorProgress(folder);
  }

  /** The log that the missing snapshot has taken up is trimmed, so an older one would lack it. */
  private void requireNewest(long found) throws IOException {
    long newest = Long.parseLong(DurableFiles.readChecked(newestFile()).orElse("0").strip());
    if (found < newest) {
      throw new IOException(
          ("%s is missing. Restore the folder from a backup. Or delete %s to go on from epoch %d,"
                  + " and repeat all mentions, erasures and decisions since then")
              .formatted(fileOf(newest), newestFile(), found));
    }
  }

  /** The manifest has published the epoch already, so a full disk must not fail this. */
  private void noteNewest(long epoch) {
    try {
      DurableFiles.replaceChecked(newestFile(), epoch + "\n");
    } catch (IOException e) {
      LOG.warn("{} stays behind for now: {}", newestFile(), e.toString());
    }
  }

  /** Writes the newest manifest again in this build's version, which an older build refuses. */
  synchronized void rewriteNewest() throws IOException {
    DurableFiles.replace(fileOf(latest.epoch()), latest.toBytes());
  }

  @Override
  public Manifest latest() {
    return latest;
  }

  @Override
  public Optional<Manifest> latestIfKnown() {
    return Optional.of(latest);
  }

  @Override
  public Optional<Manifest> at(long epoch) throws IOException {
    if ((epoch < oldest && !held.contains(epoch)) || epoch > latest.epoch()) {
      return Optional.empty();
    }
    try {
      return Optional.of(read(epoch));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** It waits for a retirement that is under way. */
  private synchronized boolean retains(long epoch) {
    return epoch >= oldest || held.contains(epoch);
  }

  @Override
  public long oldest() {
    return oldest;
  }

  @Override
  public Set<Long> held() {
    return held;
  }

  @Override
  public EpochLeases leases() {
    return leases;
  }

  @Override
  public synchronized void publish(Manifest next) throws IOException, DeposedException {
    if (next.previousEpoch() != latest.epoch()) {
      throw new DeposedException(
          "epoch " + next.epoch() + " does not follow the newest, " + latest.epoch());
    }
    DurableFiles.replace(fileOf(next.epoch()), next.toBytes());
    noteNewest(next.epoch());
    if (next.epoch() > latest.epoch() + 1) {
      oldest = next.epoch();
    }
    latest = next;
  }

  @Override
  public synchronized void retireBefore(long epoch, Set<Long> kept, long leasedFrom)
      throws IOException {
    long first = Math.max(oldest, Math.min(epoch, latest.epoch()));
    Set<Long> stillHeld = new HashSet<>();
    for (long stored : DurableFiles.numbers(folder, "manifest")) {
      if (stored >= first) {
        break;
      }
      boolean leased = stored >= leasedFrom && leases.has(stored);
      if (retains(stored) && (stored >= epoch || kept.contains(stored) || leased)) {
        stillHeld.add(stored);
      } else {
        Files.delete(fileOf(stored));
      }
    }
    DurableFiles.sync(folder);
    held = Set.copyOf(stillHeld);
    oldest = first;
  }

  @Override
  public DistributorProgress progress() {
    return progress;
  }

  @Override
  public OperatorRequests requests() {
    return requests;
  }

  @Override
  public TicketCounter tickets() {
    return tickets;
  }

  @Override
  public PurgeTracker purges() {
    return purges;
  }

  private Manifest read(long epoch) throws IOException {
    byte[] bytes = Files.readAllBytes(fileOf(epoch));
    try {
      return Manifest.fromBytes(bytes);
    } catch (IOException e) {
      throw new IOException(fileOf(epoch) + " cannot be read: " + e.getMessage(), e);
    }
  }

  private Path fileOf(long epoch) {
    return folder.resolve(epoch + ".manifest");
  }

  private Path newestFile() {
    return folder.resolve("newest");
  }
}
