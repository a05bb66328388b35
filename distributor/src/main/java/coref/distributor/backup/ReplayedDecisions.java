package coref.distributor.backup;

import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.rebuild.BoundMentionLists;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.DownloadStage;
import coref.store.backup.RestorePlan;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * Makes the decisions of a backup's log fit for a replay. One on entities that formed after the
 * base is given its mentions, from the backup's newest snapshot. What that no longer binds was
 * revoked or erased since, and stays so in the restore.
 *
 * @param epoch the one that is being restored
 */
record ReplayedDecisions(
    TaskEnvironment environment, EpochWorkers.Factory workers, RestorePlan plan, long epoch) {
  /**
   * @param empty the service's snapshot
   * @param base what has been stored of the plan's base and log
   */
  List<DecisionEvent> of(Manifest empty, DownloadStage.Downloads base, Manifest newest)
      throws IOException {
    List<DecisionEvent> later = base.decisions().stream().filter(this::namesLaterEntities).toList();
    if (later.isEmpty()) {
      return List.copyOf(base.decisions());
    }
    if (later.stream().anyMatch(event -> event.decision().epoch() >= newest.epoch())) {
      // Only an older version's backup can have cut its log after the next epoch had come.
      throw new BackupRefusedException(
          "The backup ends with a decision on entities that it does not hold. Restore it with --time %s, and repeat what came later."
              .formatted(Instant.ofEpochMilli(newest.publishedAt())));
    }
    BoundMentionLists bound = listsIn(newest, later, empty, base);
    return base.decisions().stream()
        .map(it -> namesLaterEntities(it) ? bound.addTo(it) : it)
        .toList();
  }

  private boolean namesLaterEntities(DecisionEvent event) {
    return !event.revokes() && event.decision().epoch() > plan.base().epoch();
  }

  private BoundMentionLists listsIn(
      Manifest newest, List<DecisionEvent> events, Manifest empty, DownloadStage.Downloads base)
      throws IOException {
    List<List<Segment>> record = newest.segments().stream().map(Segment::recordOf).toList();
    List<Segment> missing =
        record.stream()
            .flatMap(List::stream)
            .filter(it -> !base.copies().containsKey(it.blob()))
            .toList();
    DownloadStage.Downloads all;
    try (EpochWorkers running = workers.begin(empty, newest.resolution().mentions())) {
      all = new DownloadStage(plan.address(), epoch, missing, List.of()).runOn(running);
    }
    List<Long> borrowed = all.copies().values().stream().map(Segment::blob).toList();
    all.copies().putAll(base.copies());
    Manifest readable =
        new Manifest(
                epoch - 1,
                0,
                empty.cut(),
                newest.resolution(),
                all.substitutedIn(record),
                EpochReport.NONE)
            .with(newest.provenance());
    BoundMentionLists lists;
    try (EpochWorkers running = workers.begin(readable, 0)) {
      lists = new BoundMentionLists(running, events);
    }
    environment.storage().blobs().deleteAll(borrowed);
    environment.segments().dropCopies(borrowed);
    return lists;
  }
}
