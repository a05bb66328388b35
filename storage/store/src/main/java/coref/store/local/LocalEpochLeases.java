package coref.store.local;

import coref.common.DurableFiles;
import coref.store.snapshot.EpochAges;
import coref.store.snapshot.EpochLeases;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leases in memory, with a file that carries them over a restart. */
final class LocalEpochLeases implements EpochLeases {
  private static final Logger LOG = LoggerFactory.getLogger(LocalEpochLeases.class);

  private final Path file;
  private final LongPredicate isRetained;
  private final Map<Long, Long> idleNanos = new TreeMap<>();

  LocalEpochLeases(Path file, LongPredicate isRetained) {
    this.isRetained = isRetained;
    this.file = file;
    try {
      DurableFiles.readChecked(file)
          .ifPresent(text -> idleNanos.putAll(EpochAges.fromText(text).nanos()));
    } catch (IOException e) {
      LOG.warn("Exports that were running may have to begin again: {}", e.toString());
    }
  }

  synchronized boolean has(long epoch) {
    return idleNanos.containsKey(epoch);
  }

  @Override
  public boolean renew(long epoch) {
    synchronized (this) {
      if (!Long.valueOf(RENEWED).equals(idleNanos.put(epoch, RENEWED))) {
        save();
      }
    }
    return isRetained.test(epoch);
  }

  /** A full disk must fail neither an export, nor the collector that has to make room. */
  private void save() {
    try {
      DurableFiles.replaceChecked(file, new EpochAges(idleNanos).toText());
    } catch (IOException e) {
      LOG.debug("{} stays behind for now: {}", file, e.toString());
    }
  }

  @Override
  public synchronized Set<Long> age(long elapsedNanos, long limitNanos) {
    if (!idleNanos.isEmpty()) {
      idleNanos.replaceAll((epoch, idle) -> EpochLeases.idleAfter(idle, elapsedNanos));
      idleNanos.values().removeIf(idle -> idle > limitNanos);
      save();
    }
    return Set.copyOf(idleNanos.keySet());
  }
}
