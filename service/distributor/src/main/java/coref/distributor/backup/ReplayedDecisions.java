package coref.distributor.backup;

import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.rebuild.BoundMentionLists;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.DownloadStage;
import coref.store.backup.timeline.RestorePlan;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * Makes the decisions of a backup's log fit for a replay. One on entities that formed after the
 * base is given its mentions, from the backup's newest snapshot. What that no longer binds was
 * revoked or erased since, and stays so in the restore.
 */
record ReplayedDecisions(LaterRecord records, RestorePlan plan) {
  List<DecisionEvent> of(Manifest newest) throws IOException {
    DownloadStage.Downloads base = records.base();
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
    BoundMentionLists bound =
        records.read(newest, workers -> new BoundMentionLists(workers, later));
    return base.decisions().stream()
        .map(it -> namesLaterEntities(it) ? bound.addTo(it) : it)
        .toList();
  }

  private boolean namesLaterEntities(DecisionEvent event) {
    return !event.revokes() && event.decision().epoch() > plan.base().epoch();
  }
}
