package coref.distributor.maintenance;

import coref.distributor.disk.GarbageCollector;
import coref.distributor.maintenance.MaintenanceTask.Problem;
import coref.distributor.maintenance.MaintenanceTask.Turn;
import coref.distributor.rebuild.Purger;
import coref.distributor.rebuild.Salvager;
import coref.distributor.rebuild.SnapshotRebuilder;
import coref.store.Storage;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** One distributor's maintenance tasks, the most urgent first. An epoch takes one at most. */
public final class Maintenance implements AutoCloseable {
  private final DataLossMonitor monitor;
  private final List<MaintenanceTask> tasks;

  /** It watches for lost data until it is closed. */
  public Maintenance(
      Storage storage,
      Salvager.Factory salvager,
      SnapshotRebuilder rebuilder,
      Supplier<Purger> purger,
      GarbageCollector collector,
      SegmentCache segments,
      Duration erasureDeadline,
      SplitTask split) {
    monitor = new DataLossMonitor(storage);
    tasks =
        List.of(
            new SalvageTask(storage, monitor, salvager),
            new RebuildTask(rebuilder),
            new PurgeTask(
                purger,
                PurgeSchedule.onThisMachine(erasureDeadline),
                collector,
                segments,
                storage.access()),
            split);
    monitor.start();
  }

  /** The most urgent problem. It has to be called at the start of every turn. */
  public Optional<Problem> status(Manifest published) throws IOException {
    Optional<Problem> first = Optional.empty();
    for (MaintenanceTask task : tasks) {
      Optional<Problem> problem = task.status(published);
      if (problem.filter(Problem::stopsEpochs).isPresent()) {
        return problem;
      }
      first = first.or(() -> problem);
    }
    return first;
  }

  public Optional<MaintenanceTask> nextDue(Turn turn) throws IOException {
    for (MaintenanceTask task : tasks) {
      if (task.isDue(turn)) {
        return Optional.of(task);
      }
    }
    return Optional.empty();
  }

  /** Whether a task can no longer afford to give way to days. */
  public boolean nearsDeadline() {
    return tasks.stream().anyMatch(MaintenanceTask::nearsDeadline);
  }

  public void beforePublishing(Manifest next) throws IOException {
    for (MaintenanceTask task : tasks) {
      task.beforePublishing(next);
    }
  }

  @Override
  public void close() {
    monitor.close();
  }
}
