package coref.server.gateway.decisions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.model.Decision;
import coref.query.CompletableFutures;
import coref.query.SnapshotReader;
import coref.query.changelog.EntityLog;
import coref.query.changelog.NetChanges;
import coref.query.changes.Watchlist;
import coref.query.index.EntityPreview;
import coref.query.results.AmbiguousIdException;
import coref.query.shard.ChangeLogQueries;
import coref.query.shard.ChangeLogQueries.Stay;
import coref.server.gateway.backend.Candidates;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.Manifest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sees by the newest snapshot that a decision's entities are still those which the analyst saw. */
public record EntityDecisionCheck(
    Decision decision,
    List<String> apart,
    Map<String, Long> seen,
    Manifest snapshot,
    SnapshotReader reader) {
  /**
   * A very large entity exchanges a few mentions with others in most epochs. One in so many is no
   * merge or split.
   */
  private static final int MENTIONS_PER_TOLERATED_MOVE = 1000;

  /** Far fewer than the log of an entity's changes lists. */
  private static final int MAX_TOLERATED_MOVES = 100;

  /** Why it has to be refused, if it has. */
  public CompletableFuture<Optional<ProblemException>> objection() {
    if (decision.epoch() > snapshot.epoch()) {
      return completedFuture(
          refusal(404, "Epoch %d has not been published.".formatted(decision.epoch())));
    }
    long earliest = seen.values().stream().reduce(decision.epoch(), Math::min);
    if (!snapshot.knowsEntitiesOf(earliest)) {
      return completedFuture(
          refusal(
              409,
              "What the entities had in epoch %d is no longer known. Look at them again."
                  .formatted(earliest)));
    }
    return first(decision.entities().stream().map(this::objectionTo).toList())
        .thenCompose(
            objection ->
                objection.isPresent()
                    ? completedFuture(objection)
                    : apart.isEmpty() ? objectionToTypes() : objectionToApart());
  }

  /**
   * The entity must be the same when it was seen, in the epoch whose members are bound, and now.
   */
  private CompletableFuture<Optional<ProblemException>> objectionTo(String id) {
    return first(
        Stream.of(seen.getOrDefault(id, decision.epoch()), decision.epoch())
            .distinct()
            .map(epoch -> objectionSince(epoch, id))
            .toList());
  }

  private CompletableFuture<Optional<ProblemException>> objectionSince(long epoch, String id) {
    return reader
        .entity(id, 1, null)
        .thenCombine(
            new Watchlist(reader, epoch).read(List.of(EntityIds.parse(id))),
            (found, since) ->
                found.isEmpty()
                    ? noEntity(id, snapshot.epoch())
                    : objectionTo(id, epoch, found.get().entity(), since.changed()))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof AmbiguousIdException ambiguous
                    ? completedFuture(
                        refusal(
                                409,
                                "Entity %s has been split. Choose one of its parts.".formatted(id))
                            .map(it -> it.member("candidates", Candidates.idsOf(ambiguous))))
                    : CompletableFuture.failedFuture(failure));
  }

  private Optional<ProblemException> objectionTo(
      String id, long epoch, EntityPreview now, List<Watchlist.Change> changes) {
    long sizeThen = now.size();
    long moved = 0;
    for (Watchlist.Change change : changes) {
      sizeThen += change.lost().size() - change.gained().size();
      moved += change.gained().stream().filter(move -> move.was() != EntityIds.NONE).count();
      moved += change.lost().stream().filter(move -> move.entity() != EntityIds.NONE).count();
    }
    if (!now.id().equals(id)
        || moved > Math.min(MAX_TOLERATED_MOVES, now.size() / MENTIONS_PER_TOLERATED_MOVE)) {
      return refusal(
          409,
          "Entity %s has been merged or split since you saw it. Look at it again.".formatted(id));
    }
    if (changes.stream().anyMatch(Watchlist.Change::truncated)) {
      return refusal(
          409,
          "Over %d mentions of entity %s have come, gone or been revised since you saw it. Look at it again."
              .formatted(EntityLog.MAX_MENTIONS, id));
    }
    if (sizeThen == 0) {
      return noEntity(id, epoch);
    }
    return apart.size() < sizeThen
        ? Optional.empty()
        : refusal(
            409,
            "Entity %s had %d mentions, so none would be left. Set fewer apart."
                .formatted(id, sizeThen));
  }

  private CompletableFuture<Optional<ProblemException>> objectionToTypes() {
    if (decision.entities().size() == 1) {
      return completedFuture(Optional.empty());
    }
    return reader
        .entity(decision.first(), 1, null)
        .thenCombine(
            reader.entity(decision.second(), 1, null),
            (one, other) ->
                one.orElseThrow().entity().type() == other.orElseThrow().entity().type()
                    ? Optional.empty()
                    : refusal(409, "One entity is a person and the other a company."));
  }

  private CompletableFuture<Optional<ProblemException>> objectionToApart() {
    NetChanges.Span span =
        new NetChanges.Span(decision.epoch(), snapshot.epoch(), snapshot.epoch());
    return reader
        .shards()
        .queryAll(apart.stream().map(id -> new ChangeLogQueries.Stays(id, span)).toList())
        .thenApply(
            histories ->
                IntStream.range(0, apart.size())
                    .filter(i -> !wasMember(histories.get(i)))
                    .mapToObj(apart::get)
                    .findFirst()
                    .flatMap(
                        id ->
                            refusal(
                                409,
                                "In epoch %d, entity %s had no mention \"%s\"."
                                    .formatted(decision.epoch(), decision.first(), id))));
  }

  private boolean wasMember(List<Stay> history) {
    return history.contains(new Stay(decision.epoch(), EntityIds.parse(decision.first())));
  }

  private Optional<ProblemException> noEntity(String id, long epoch) {
    return refusal(404, "Epoch %d has no entity %s.".formatted(epoch, id));
  }

  private Optional<ProblemException> refusal(int status, String reason) {
    return Optional.of(
        new ProblemException(status, reason + " Nothing was stored.")
            .member("epoch", snapshot.epoch()));
  }

  private static CompletableFuture<Optional<ProblemException>> first(
      List<CompletableFuture<Optional<ProblemException>>> objections) {
    return CompletableFutures.all(objections)
        .thenApply(all -> all.stream().flatMap(Optional::stream).findFirst());
  }
}
