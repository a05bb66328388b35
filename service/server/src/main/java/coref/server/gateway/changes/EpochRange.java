package coref.server.gateway.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import coref.common.BadInputException;
import coref.query.changes.ChangeLogReader;
import coref.query.changes.ChangeLogReader.Bound;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ProblemException;
import coref.store.changelog.ChangeLogState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.util.concurrent.CompletableFuture;

/** The epochs after {@code from}, up to {@code to}. All of them are published, in this history. */
record EpochRange(long from, long to) {
  /**
   * Fails with a {@link ProblemException} if the snapshot does not know these epochs.
   *
   * @param history the one that the client has read from before, or null
   */
  static CompletableFuture<EpochRange> of(
      EpochOrTime from,
      EpochOrTime to,
      String history,
      ChangeLogReader log,
      SnapshotSelector epochs) {
    // A time does not say how far a follower of an earlier history has read.
    requireHistory(log.snapshot(), history, from.time() == null ? from.epoch() : Long.MAX_VALUE);
    // An epoch's own date names it, although the moments after that may still name the one before.
    boolean ordered = from.isEarlierTimeThan(to);
    return from.epochIn(log, Bound.FROM, epochs)
        .thenCombine(
            to.epochIn(log, Bound.TO, epochs),
            (first, last) -> new EpochRange(first, ordered ? Math.max(first, last) : last))
        .thenApply(range -> range.checked(log.snapshot()));
  }

  /**
   * A follower of the service whose backup was restored goes on, unless it has read beyond that.
   */
  static void requireHistory(Manifest newest, String history, long epoch) {
    if (history != null && !newest.provenance().continues(history, epoch)) {
      throw otherHistory(newest);
    }
  }

  static ProblemException otherHistory(Manifest newest) {
    return forked(
        newest,
        "This service has been restored or founded anew since you last read from it, so its epochs are not those that you know.");
  }

  static ProblemException forked(Manifest newest, String reason) {
    return new ProblemException(410, reason + " History has forked; begin again from a snapshot.")
        .member("forked", true)
        .member("history", newest.provenance().historyId());
  }

  EpochRange checked(Manifest newest) {
    long last = Math.max(from, to);
    if (last > newest.epoch()) {
      throw SnapshotSelector.unpublished(last, newest);
    }
    if (to < from) {
      throw new BadInputException("\"to\" is " + to + "; expected " + from + " or later");
    }
    Provenance provenance = newest.provenance();
    if (!provenance.inheritedEpochs().isEmpty()
        && !((from == 0 || provenance.hasHistoryFrom(from)) && provenance.hasHistoryFrom(to))) {
      throw forked(
          newest,
          "This service was restored from a backup, which did not have the epoch that you name.");
    }
    return this;
  }

  /** Fails with a 410 unless the snapshot's log of changed mentions leads on from {@code from}. */
  void requireLoggedIn(Manifest snapshot) {
    long since = snapshot.changeLog().since();
    if (from > 0 && from < since) {
      throw new ProblemException(
              410,
              ("The changes of mentions are known from epoch %d on, and not from %d. They are kept for %d days,"
                      + " and begin anew after a first load, an export's restore or a salvage. Begin again from a snapshot.")
                  .formatted(since, from, ChangeLogState.KEPT_DAYS))
          .member("earliest", since);
    }
  }

  /** A refusal that depends on the snapshot is an answer from it, and so has to name its epoch. */
  static SnapshotSelector.SnapshotHandler answeringRefusals(
      SnapshotSelector.SnapshotHandler reading) {
    return snapshot ->
        completedFuture(snapshot)
            .thenCompose(reading)
            .exceptionallyCompose(
                failure ->
                    failure.getCause() instanceof ProblemException problem && problem.isNotThere()
                        ? completedFuture(problem.toReply())
                        : failedFuture(failure));
  }
}
