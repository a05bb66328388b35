package coref.distributor.maintenance;

import coref.distributor.rebuild.ReadableParts;
import coref.distributor.rebuild.Salvager;
import coref.store.Storage;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Goes on without files that have lost every replica. Derived tables are rebuilt unasked. If a part
 * of the record or of the log is lost, epochs stop until an operator agrees to give it up.
 */
final class SalvageTask implements MaintenanceTask {
  private final Storage storage;
  private final DataLossMonitor monitor;
  private final Supplier<Salvager> salvager;
  private final ReadableParts.RestartCounts restarts = new ReadableParts.RestartCounts();

  /** What this turn has to deal with. */
  private DataLoss loss = DataLoss.NONE;

  SalvageTask(Storage storage, DataLossMonitor monitor, Supplier<Salvager> salvager) {
    this.storage = storage;
    this.monitor = monitor;
    this.salvager = salvager;
  }

  @Override
  public Optional<Problem> status(Manifest published) throws IOException {
    loss = monitor.onPublished(published);
    return loss.irreplaceable().isEmpty() || storage.pointer().requests().consent().covers(loss)
        ? Optional.empty()
        : Optional.of(new Problem("LostLedgers", loss.advice(), /* stopsEpochs= */ true));
  }

  @Override
  public boolean isDue(Turn turn) {
    return !loss.ledgers().isEmpty();
  }

  /** It fails if a copy returns meanwhile, since the new snapshot would drop what that holds. */
  @Override
  public Manifest step(Turn turn, NextEpoch epoch)
      throws IOException, InterruptedException, DeposedException {
    monitor.confirmForSalvage(loss);
    ReadableParts readable = new ReadableParts(storage, loss, turn.published().cut(), turn.cut());
    Manifest next = epoch.buildOn(salvager.get().salvage(turn.published(), loss));
    monitor.confirmForSalvage(loss);
    readable.requireNoMore(restarts);
    return PurgeTask.restartedAfterRebuild(next);
  }
}
