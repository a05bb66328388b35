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
import java.util.function.Function;

/**
 * Chooses the id of a row that version 0.1 gave another: the earlier one if the service has the row
 * under it or has erased it, and else the present one. So no row is stored twice, or outlives its
 * erasure. A client cannot choose, since its token may not read.
 *
 * <p>The readers of tables see to it that no row's present id is the earlier id of another row.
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
    EarlierReading moved = row.underEarlierId();
    return isKnown(row.present().id(), held -> completedFuture(true), reader)
        .thenCombine(
            isKnown(row.earlier().id(), held -> mayBe(held, moved, reader), reader),
            (present, earlier) -> earlier && !present ? moved.toMention() : row.present());
  }

  /** Another source may have chosen the id. Only a higher revision can have corrected the name. */
  private static CompletableFuture<Boolean> mayBe(
      Mention held, EarlierReading row, SnapshotReader reader) {
    if (row.present().revision() > held.revision()
        || held.name().equals(row.earlier().name())
        || held.name().equals(row.present().name())) {
      return completedFuture(true);
    }
    return reader
        .isStored(row.earlier())
        .thenCombine(reader.isStored(row.present()), Boolean::logicalOr);
  }

  /** Whether the id is erased, or names a mention that passes the test. */
  private static CompletableFuture<Boolean> isKnown(
      String id, Function<Mention, CompletableFuture<Boolean>> test, SnapshotReader reader) {
    return reader
        .mention(id)
        .thenCompose(
            found -> found.isPresent() ? test.apply(found.get().mention()) : completedFuture(false))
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
