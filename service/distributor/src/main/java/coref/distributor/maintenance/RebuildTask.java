package coref.distributor.maintenance;

import coref.distributor.maintenance.MaintenanceTask.NextEpoch;
import coref.distributor.maintenance.MaintenanceTask.Turn;
import coref.distributor.rebuild.SnapshotRebuilder;
import coref.distributor.rebuild.SnapshotRebuilder.RebuildJob;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Optional;

/** Upgrades a snapshot of an older format, or fills an empty service from a staged export. */
final class RebuildTask implements MaintenanceTask {
  private final SnapshotRebuilder rebuilder;
  private Optional<RebuildJob> job = Optional.empty();

  RebuildTask(SnapshotRebuilder rebuilder) {
    this.rebuilder = rebuilder;
  }

  @Override
  public boolean isDue(Turn turn) throws IOException {
    job = rebuilder.jobFor(turn.published(), turn.mentionsWait());
    return job.isPresent();
  }

  @Override
  public Manifest step(Turn turn, NextEpoch epoch) throws IOException, InterruptedException {
    Manifest base = job.orElseThrow().run();
    Manifest next = epoch.buildOn(base);
    rebuilder.checkRestore(base, next);
    return PurgeTask.restartedAfterRebuild(next);
  }

  @Override
  public void beforePublishing(Manifest next) throws IOException {
    rebuilder.claimRestore(next);
  }
}
