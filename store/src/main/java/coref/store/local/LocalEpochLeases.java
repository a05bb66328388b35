package coref.store.local;

import coref.store.DurableFiles;
import coref.store.snapshot.EpochAges;
import coref.store.snapshot.EpochLeases;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leases in memory, with a file that carries them over a restart. */
final class LocalEpochLeases implements EpochLeases {
  private static final Logger LOG = LoggerFactory.getLogger(LocalEpochLeases.class);

  private final Path file;
  private final Map<Long, Long> idleNanos = new TreeMap<>();

  LocalEpochLeases(Path file) {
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
  public synchronized void renew(long epoch) {
    idleNanos.put(epoch, RENEWED);
  }

  /** A full disk must not fail this, since the collector has to go on and make room. */
  @Override
  public synchronized Set<Long> age(long elapsedNanos, long limitNanos) {
    if (!idleNanos.isEmpty()) {
      idleNanos.replaceAll((epoch, idle) -> EpochLeases.idleAfter(idle, elapsedNanos));
      idleNanos.values().removeIf(idle -> idle > limitNanos);
      try {
        DurableFiles.replaceChecked(file, new EpochAges(idleNanos).toText());
      } catch (IOException e) {
        LOG.debug("{} stays behind for now: {}", file, e.toString());
      }
    }
    return Set.copyOf(idleNanos.keySet());
  }
}
