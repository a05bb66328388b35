package coref.distributor.maintenance;

import coref.distributor.maintenance.MaintenanceTask.NextEpoch;
import coref.distributor.maintenance.MaintenanceTask.Problem;
import coref.distributor.maintenance.MaintenanceTask.Turn;
import coref.distributor.rebuild.ReadableParts;
import coref.distributor.rebuild.RestoredTuning;
import coref.distributor.rebuild.Salvager;
import coref.store.Storage;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Goes on without files that have lost every replica. What a backup has is taken from there, and
 * derived tables are rebuilt, both unasked. If another part of the record or of the log is lost,
 * epochs stop until an operator agrees to give it up.
 */
final class SalvageTask implements MaintenanceTask {
  private static final Duration BACKUP_CHECK_INTERVAL = Duration.ofSeconds(30);
  private static final String AWAITING_NODES =
      "Some derived tables have no copy that can be read. They are rebuilt unless their nodes return within four minutes at most.";

  private final Storage storage;
  private final DataLossMonitor monitor;
  private final Salvager.Factory salvagers;
  private final ReadableParts.RestartCounts restarts = new ReadableParts.RestartCounts();

  /** What this turn has to deal with. */
  private DataLoss loss = DataLoss.NONE;

  /** Whether backups have all of it that cannot be made again. */
  private boolean backedUp;

  private DataLoss lookedFor = DataLoss.NONE;
  private long lookedAt;

  SalvageTask(Storage storage, DataLossMonitor monitor, Salvager.Factory salvagers) {
    this.storage = storage;
    this.monitor = monitor;
    this.salvagers = salvagers;
  }

  @Override
  public Optional<Problem> status(Manifest published) throws IOException {
    monitor.onPublished(published);
    DataLoss inherited = monitor.unconfirmed();
    if (!inherited.ledgers().isEmpty()) {
      return Optional.of(stoppedBy(inherited));
    }
    loss = monitor.loss();
    if (monitor.awaitsNodes(loss)) {
      return Optional.of(stoppedBy(loss));
    }
    backedUp = !loss.irreplaceable().isEmpty() && isBackedUp(published);
    return loss.irreplaceable().isEmpty()
            || backedUp
            || storage.pointer().requests().consent().covers(loss)
        ? Optional.empty()
        : Optional.of(stoppedBy(loss));
  }

  private static Problem stoppedBy(DataLoss loss) {
    return loss.irreplaceable().isEmpty()
        ? new Problem("UnreadableDerivedTables", AWAITING_NODES, /* stopsEpochs= */ true)
        : new Problem("LostLedgers", loss.advice(), /* stopsEpochs= */ true);
  }

  /** This reads the copies, so it is repeated for the same loss only now and then. */
  private boolean isBackedUp(Manifest published) throws IOException {
    if (loss.equals(lookedFor) && System.nanoTime() - lookedAt < BACKUP_CHECK_INTERVAL.toNanos()) {
      return backedUp;
    }
    DataLoss remainder = salvagers.lasting().withoutBackedUp(published, loss);
    lookedFor = loss;
    lookedAt = System.nanoTime();
    return remainder.irreplaceable().isEmpty();
  }

  @Override
  public boolean isDue(Turn turn) {
    return !loss.ledgers().isEmpty();
  }

  /**
   * A rebuild is abandoned if all files return meanwhile. A salvage fails if any copy does, since
   * the new snapshot would drop what that holds.
   */
  @Override
  public Manifest step(Turn turn, NextEpoch epoch)
      throws IOException, InterruptedException, DeposedException {
    Manifest base =
        turn.published().needsUpgrade()
            ? RestoredTuning.appliedTo(turn.published(), storage, loss.blobs())
            : turn.published();
    if (backedUp) {
      return PurgeTask.restartedAfterRebuild(epoch.buildOn(salvagers.lasting().repair(base, loss)));
    }
    monitor.confirmForSalvage(loss);
    ReadableParts readable = new ReadableParts(storage, loss, turn.published().cut(), turn.cut());
    Salvager salvager =
        loss.irreplaceable().isEmpty() && !base.needsUpgrade()
            ? salvagers.stoppingIf(() -> monitor.loss().ledgers().isEmpty())
            : salvagers.lasting();
    salvager.dependOn(readable);
    Manifest next = salvager.salvage(base, loss, epoch::buildOn);
    monitor.confirmForSalvage(loss);
    readable.requireNoMore(restarts);
    return PurgeTask.restartedAfterRebuild(next);
  }
}
