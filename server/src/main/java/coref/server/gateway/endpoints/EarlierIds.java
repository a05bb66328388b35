package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.model.mentions.EarlierReading;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader;
import coref.query.results.MentionErasedException;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.store.snapshot.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Chooses the id of a row that version 0.1 gave another: the earlier one if the service has the row
 * under it or has erased it, and else the present one. So no row is stored twice, or outlives its
 * erasure. A client cannot choose, since its token may not read.
 */
record EarlierIds(Deployment deployment, SnapshotSelector epochs) {
  private static final int CONCURRENT_LOOKUPS = 32;
  private static final int TIMEOUT_SECONDS = 4;

  /** Waits for the shards, but only if there are such rows. */
  List<Mention> choose(List<Mention> sent) {
    List<Mention> chosen = new ArrayList<>(sent);
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    SnapshotReader reader = null;
    for (int i = 0; i < sent.size(); i++) {
      Optional<EarlierReading> row =
          EarlierReading.in(sent.get(i)).filter(EarlierReading::changesId);
      if (row.isPresent()) {
        reader = reader == null ? newestReader() : reader;
        int place = i;
        lookups.add(choose(row.get(), reader).thenAccept(mention -> chosen.set(place, mention)));
        if (lookups.size() == CONCURRENT_LOOKUPS) {
          await(lookups);
        }
      }
    }
    await(lookups);
    return chosen;
  }

  private static CompletableFuture<Mention> choose(EarlierReading row, SnapshotReader reader) {
    return isKnown(row.present().id(), held -> true, reader)
        .thenCombine(
            isKnown(row.earlier().id(), held -> mayBe(held, row.underEarlierId()), reader),
            (present, earlier) ->
                earlier && !present ? row.underEarlierId().toMention() : row.present());
  }

  /** One row's earlier id can be another's present one, as with times in a zone. */
  private static boolean mayBe(Mention held, EarlierReading row) {
    return held.revision() != row.present().revision()
        || held.equals(row.earlier())
        || held.equals(row.present());
  }

  /** Whether the id is erased, or names a mention that passes the test. */
  private static CompletableFuture<Boolean> isKnown(
      String id, Predicate<Mention> test, SnapshotReader reader) {
    return reader
        .mention(id)
        .thenApply(found -> found.isPresent() && test.test(found.get().mention()))
        .exceptionallyCompose(
            e ->
                e.getCause() instanceof MentionErasedException
                    ? completedFuture(true)
                    : failedFuture(e));
  }

  /** Only an upgraded snapshot has the rows that waited in the older version's log. */
  private SnapshotReader newestReader() {
    Manifest snapshot = epochs.latest().copy().orTimeout(TIMEOUT_SECONDS, SECONDS).join();
    epochs.requireUpgraded(snapshot);
    return new SnapshotReader(snapshot, deployment.shards(snapshot, /* bulk= */ false));
  }

  private static void await(List<CompletableFuture<?>> lookups) {
    lookups.forEach(lookup -> lookup.orTimeout(TIMEOUT_SECONDS, SECONDS).join());
    lookups.clear();
  }
}
