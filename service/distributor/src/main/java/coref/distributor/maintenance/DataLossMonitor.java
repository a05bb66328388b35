package coref.distributor.maintenance;

import static java.util.stream.Collectors.toSet;

import coref.common.Periodic;
import coref.distributor.rebuild.RestoredTuning;
import coref.store.Storage;
import coref.store.Storage.UnreadableData;
import coref.store.log.Cut;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.DataLoss.Kind;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the stored {@link DataLoss} up to date. It has a thread of its own, so that the status is
 * true while an attempt at an epoch is still waiting for what is gone.
 */
final class DataLossMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataLossMonitor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** For the first search of a distributor that has inherited a loss. */
  private static final Duration FIRST_SEARCH_TIMEOUT = Duration.ofSeconds(30);

  private final Storage storage;
  private final Thread thread = Periodic.thread("damage-monitor", INTERVAL, this::search);
  private volatile Manifest newest;
  private volatile DataLoss found = DataLoss.NONE;

  private final WaitForNodes wait;
  private final long startedAt = System.nanoTime();
  private volatile boolean hasSearched;

  /** What the attempt under way gives up. It stays listed until that attempt has ended. */
  private volatile DataLoss beingGivenUp = DataLoss.NONE;

  /** Null until this distributor has stored any. */
  private DataLoss stored;

  DataLossMonitor(Storage storage) {
    this.storage = storage;
    this.wait = new WaitForNodes(storage.pointer().progress(), System::nanoTime);
  }

  void start() {
    thread.start();
  }

  /** Records the newest snapshot, at the start of a turn. */
  void onPublished(Manifest published) {
    newest = published;
    beingGivenUp = DataLoss.NONE;
  }

  /** The loss that the newest snapshot's successor has to deal with. */
  DataLoss loss() {
    Manifest published = newest;
    DataLoss last = found;
    if (last.ledgers().isEmpty() || last.epoch() == published.epoch()) {
      return last;
    }
    // Epochs can succeed for a while although a segment is lost. Their success shows that the log
    // was readable.
    Map<Long, DataLoss.LostLedger> needed = blobsOf(published);
    return new DataLoss(
        published.epoch(),
        last.ledgers().stream()
            .filter(ledger -> ledger.kind() != Kind.LOG && needed.containsKey(ledger.id()))
            .toList());
  }

  /** Whether the nodes that may have the loss's files still get time to restart. */
  boolean awaitsNodes(DataLoss loss) {
    return wait.holdsUp(loss, newest);
  }

  /**
   * What an earlier distributor has found to be lost, until this one has searched. Epochs would
   * only fail on it meanwhile.
   */
  DataLoss unconfirmed() throws IOException {
    return hasSearched || System.nanoTime() - startedAt > FIRST_SEARCH_TIMEOUT.toNanos()
        ? DataLoss.NONE
        : storage.pointer().progress().dataLoss().ofEpochsAfter(newest);
  }

  /**
   * Called before a salvage and again before it is published. It fails if a copy has returned,
   * since the salvage would drop what that holds.
   */
  synchronized void confirmForSalvage(DataLoss loss) throws IOException, DeposedException {
    if (loss.irreplaceable().isEmpty()) {
      return;
    }
    if (!includes(find(newest), loss)) {
      beingGivenUp = DataLoss.NONE;
      check();
      throw new IOException("A copy of a lost ledger has returned, so the salvage is dropped");
    }
    beingGivenUp = loss;
  }

  private static boolean includes(DataLoss now, DataLoss earlier) {
    Set<Long> ids = now.ledgers().stream().map(DataLoss.LostLedger::id).collect(toSet());
    return earlier.irreplaceable().stream().allMatch(ledger -> ids.contains(ledger.id()));
  }

  private void search() {
    try {
      check();
    } catch (IOException | RuntimeException e) {
      LOG.info("could not look for lost ledgers: {}", e.toString());
    } catch (DeposedException e) {
      LOG.debug("the search for lost ledgers ends: {}", e.toString());
      close();
    }
  }

  private synchronized void check() throws IOException, DeposedException {
    Manifest snapshot = newest;
    if (snapshot == null) {
      return;
    }
    DataLoss now = storage.suspectsDamage() ? find(snapshot) : DataLoss.NONE;
    if (!includes(now, beingGivenUp)) {
      return;
    }
    wait.update(now);
    if (!now.equals(stored)) {
      EpochPointer pointer = storage.pointer();
      if (!now.ledgers().isEmpty()) {
        LOG.error("{} They are {}", now.advice(), now.ledgers());
      } else if (!pointer.requests().consent().equals(DataLoss.SalvageConsent.NONE)) {
        pointer.requests().consent(DataLoss.SalvageConsent.NONE);
      }
      if (stored != null || !now.equals(pointer.progress().dataLoss())) {
        pointer.progress().record(now);
      }
      stored = now;
    }
    // Last, so that the status lists the ledgers before epochs are said to wait for them.
    found = now.only(kind -> kind != Kind.AUDIT);
    hasSearched = true;
  }

  private DataLoss find(Manifest snapshot) throws IOException {
    Map<Long, DataLoss.LostLedger> blobs = blobsOf(snapshot);
    for (long archive : storage.access().archives()) {
      blobs.put(archive, new DataLoss.LostLedger(archive, Kind.AUDIT, null, null, List.of()));
    }
    Cut cut = storage.log().cut(snapshot.cut());
    List<DataLoss.LostLedger> ledgers = new ArrayList<>();
    for (UnreadableData it :
        storage.findUnreadable(Set.copyOf(blobs.keySet()), snapshot.cut(), cut)) {
      if (it.isStream()) {
        long waiting = cut.of(it.id()).mentions() - snapshot.cut().of(it.id()).mentions();
        ledgers.add(new DataLoss.LostLedger(it.id(), Kind.LOG, null, waiting, it.downNodes()));
      } else {
        DataLoss.LostLedger blob = blobs.get(it.id());
        Kind kind =
            RestoredTuning.hasOnlyCopyOfWeights(it.id(), snapshot, storage)
                ? Kind.WEIGHTS
                : blob.kind();
        ledgers.add(new DataLoss.LostLedger(it.id(), kind, blob.shard(), null, it.downNodes()));
      }
    }
    return ledgers.isEmpty() ? DataLoss.NONE : new DataLoss(snapshot.epoch(), ledgers);
  }

  private static Map<Long, DataLoss.LostLedger> blobsOf(Manifest snapshot) {
    Map<Long, DataLoss.LostLedger> blobs = new TreeMap<>();
    for (int shard = 0; shard < snapshot.sharding().shards(); shard++) {
      for (Segment segment : snapshot.segments().get(shard)) {
        Kind kind = segment.family() == TableFamily.RECORD ? Kind.RECORD : Kind.DERIVED;
        blobs.put(
            segment.blob(), new DataLoss.LostLedger(segment.blob(), kind, shard, null, List.of()));
      }
    }
    for (String address : snapshot.resolution().modelAddresses()) {
      long model = Manifest.blobOfModel(address);
      blobs.put(model, new DataLoss.LostLedger(model, Kind.DERIVED, null, null, List.of()));
    }
    return blobs;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
