package coref.distributor.maintenance;

import com.google.common.collect.Comparators;
import coref.store.RebuildReserve;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.DataLoss.Kind;
import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The time that down nodes get to restart, before their derived tables are rebuilt from the whole
 * corpus. It is stored, so that a change of distributor does not begin it anew.
 */
final class WaitForNodes {
  private static final Duration LEAST = Duration.ofSeconds(30);

  /** A large corpus takes far longer to rebuild than a machine to reboot, so it waits longer. */
  private static final long SHARD_BYTES_PER_SECOND = 1 << 20;

  /** Enough for a reboot. */
  private static final Duration MOST = Duration.ofMinutes(4);

  private final DistributorProgress progress;
  private final LongSupplier nanoTime;
  private volatile long beganAt;

  /** Null until it has been read. */
  private Duration stored;

  WaitForNodes(DistributorProgress progress, LongSupplier nanoTime) {
    this.progress = progress;
    this.nanoTime = nanoTime;
    beganAt = nanoTime.getAsLong();
  }

  /** Takes note of the result of one search for lost ledgers. */
  void update(DataLoss found) throws IOException, DeposedException {
    if (stored == null) {
      stored = progress.waitForNodes();
      beganAt -= stored.toNanos();
    }
    boolean undamaged = found.ledgers().size() == found.count(Kind.AUDIT);
    if (undamaged) {
      beganAt = nanoTime.getAsLong();
    }
    Duration waited = undamaged ? Duration.ZERO : Comparators.min(MOST, waited());
    if (!waited.equals(stored)) {
      progress.recordWaitForNodes(waited);
      stored = waited;
    }
  }

  /** Whether the rebuild for this loss has to wait still. */
  boolean holdsUp(DataLoss loss, Manifest snapshot) {
    return loss.irreplaceable().isEmpty()
        && loss.ledgers().stream().anyMatch(ledger -> !ledger.downNodes().isEmpty())
        && waited().compareTo(limit(snapshot)) < 0;
  }

  private Duration waited() {
    return Duration.ofNanos(nanoTime.getAsLong() - beganAt);
  }

  private static Duration limit(Manifest snapshot) {
    long shardBytes = RebuildReserve.forOneCopy(snapshot) / snapshot.sharding().shards();
    return Comparators.min(MOST, LEAST.plusSeconds(shardBytes / SHARD_BYTES_PER_SECOND));
  }
}
