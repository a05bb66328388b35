package coref.distributor;

import coref.store.Storage;
import coref.store.Storage.Unreadable;
import coref.store.log.Cut;
import coref.store.snapshot.Damage;
import coref.store.snapshot.Damage.Kind;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Family;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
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
 * Keeps the stored {@link Damage} up to date. It has a thread of its own, so that the status is
 * true while an attempt at an epoch is still waiting for what is gone.
 */
final class DamageMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DamageMonitor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** A rebuild reads the whole corpus, so nodes that are only restarting get this long. */
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(30);

  private final Storage storage;
  private final Thread thread = new Thread(this::repeat, "damage-monitor");
  private volatile Manifest newest;
  private volatile Damage found = Damage.NONE;

  private volatile long undamagedAtNanos = System.nanoTime();

  /** Null until this distributor has stored any. */
  private Damage stored;

  DamageMonitor(Storage storage) {
    this.storage = storage;
  }

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * Takes note of the newest snapshot, and returns the damage that its successor has to deal with.
   */
  Damage saw(Manifest published) {
    newest = published;
    Damage last = found;
    if (last.irreplaceable().isEmpty()
        && last.ledgers().stream().anyMatch(ledger -> !ledger.downNodes().isEmpty())
        && System.nanoTime() - undamagedAtNanos < RESTART_TIMEOUT.toNanos()) {
      return Damage.NONE;
    }
    if (last.ledgers().isEmpty() || last.epoch() == published.epoch()) {
      return last;
    }
    // Epochs can succeed for a while beside a lost segment. The log has been read, since they did.
    Map<Long, Damage.Ledger> needed = blobsOf(published);
    return new Damage(
        published.epoch(),
        last.ledgers().stream()
            .filter(ledger -> ledger.kind() != Kind.LOG && needed.containsKey(ledger.id()))
            .toList());
  }

  private void repeat() {
    try {
      while (true) {
        Thread.sleep(INTERVAL.toMillis());
        try {
          check();
        } catch (IOException | RuntimeException e) {
          LOG.info("could not look for lost ledgers: {}", e.toString());
        }
      }
    } catch (InterruptedException | DeposedException e) {
      LOG.debug("the search for lost ledgers ends: {}", e.toString());
    }
  }

  private void check() throws IOException, DeposedException {
    Manifest snapshot = newest;
    if (snapshot == null) {
      return;
    }
    Damage now = storage.suspectsDamage() ? find(snapshot) : Damage.NONE;
    if (now.ledgers().isEmpty()) {
      undamagedAtNanos = System.nanoTime();
    }
    if (!now.equals(stored)) {
      EpochPointer pointer = storage.pointer();
      if (!now.ledgers().isEmpty()) {
        LOG.error("{} They are {}", now.advice(), now.ledgers());
      } else if (!pointer.consent().equals(Damage.Consent.NONE)) {
        pointer.consent(Damage.Consent.NONE);
      }
      if (stored != null || !now.equals(pointer.damage())) {
        pointer.record(now);
      }
      stored = now;
    }
    // Last, so that the status lists the ledgers before epochs are said to wait for them.
    found = now;
  }

  private Damage find(Manifest snapshot) throws IOException {
    Map<Long, Damage.Ledger> blobs = blobsOf(snapshot);
    Cut cut = storage.log().cut(snapshot.cut());
    List<Damage.Ledger> ledgers = new ArrayList<>();
    for (Unreadable it : storage.findUnreadable(Set.copyOf(blobs.keySet()), snapshot.cut(), cut)) {
      if (it.isStream()) {
        long waiting = cut.of(it.id()).mentions() - snapshot.cut().of(it.id()).mentions();
        ledgers.add(new Damage.Ledger(it.id(), Kind.LOG, null, waiting, it.downNodes()));
      } else {
        Damage.Ledger blob = blobs.get(it.id());
        ledgers.add(new Damage.Ledger(it.id(), blob.kind(), blob.shard(), null, it.downNodes()));
      }
    }
    return ledgers.isEmpty() ? Damage.NONE : new Damage(snapshot.epoch(), ledgers);
  }

  private static Map<Long, Damage.Ledger> blobsOf(Manifest snapshot) {
    Map<Long, Damage.Ledger> blobs = new TreeMap<>();
    for (int shard = 0; shard < snapshot.sharding().shards(); shard++) {
      for (Segment segment : snapshot.segments().get(shard)) {
        Kind kind = segment.family() == Family.RECORD ? Kind.RECORD : Kind.DERIVED;
        blobs.put(segment.blob(), new Damage.Ledger(segment.blob(), kind, shard, null, List.of()));
      }
    }
    for (String address : snapshot.resolution().modelAddresses()) {
      long model = Manifest.blobOfModel(address);
      blobs.put(model, new Damage.Ledger(model, Kind.DERIVED, null, null, List.of()));
    }
    return blobs;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
