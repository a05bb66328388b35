package coref.query;

import coref.inference.schema.EntityIds;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionState.Status;
import coref.inference.stages.decisions.DecisionStore;
import coref.model.Decision;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.shard.ChainLimitQuery;
import coref.query.shard.DecisionsQuery;
import coref.query.shard.DecisionsQuery.DecisionFilter;
import coref.query.shard.ShardClient;
import coref.store.export.DecisionJson;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads one snapshot's decisions. */
public final class DecisionReader {
  /** What a cursor of decisions lists. No entity has this id. */
  private static final long LISTING = -2;

  private static final int LINES = 256;
  private static final int PAIRS_PER_REQUEST = 1024;

  private final ShardClient client;

  DecisionReader(ShardClient client) {
    this.client = client;
  }

  /** What has become of the decision, if it was ever made. */
  public CompletableFuture<Optional<DecisionState>> state(Decision decision) {
    DecisionFilter filter =
        new DecisionFilter(decision.subjects(), List.of(), null, HandleRange.ALL);
    return client
        .query(new DecisionsQuery(DecisionStore.FIRST_KEY, filter, Decision.Kind.values().length))
        .thenApply(
            found ->
                found.states().stream().filter(one -> one.decision().equals(decision)).findAny());
  }

  /**
   * Those of these decisions on pairs that do not stand, with the chains that they would add to.
   */
  public CompletableFuture<List<ChainLimitQuery.Link>> chains(List<Decision> pairs) {
    return CompletableFutures.all(
            IntStream.iterate(0, from -> from < pairs.size(), from -> from + PAIRS_PER_REQUEST)
                .mapToObj(
                    from -> pairs.subList(from, Math.min(pairs.size(), from + PAIRS_PER_REQUEST)))
                .map(some -> client.query(new ChainLimitQuery(some)))
                .toList())
        .thenApply(parts -> parts.stream().flatMap(List::stream).toList());
  }

  /**
   * The newest first. A page may be short, or empty, before the last.
   *
   * @param mention or null for any, as is {@code status}
   */
  public CompletableFuture<ResultPage<DecisionState>> page(
      String mention, Status status, int limit, PageCursor cursor) {
    if (cursor != null
        && (cursor.listing() != LISTING || cursor.position() > DecisionStore.LAST_KEY)) {
      throw PageCursor.refused();
    }
    if (mention == null) {
      return page(new DecisionFilter(List.of(), List.of(), status, HandleRange.ALL), limit, cursor);
    }
    return client
        .query(new DecisionsQuery.BindingsOf(mention))
        .thenCompose(
            subjects ->
                page(
                    new DecisionFilter(List.of(mention), subjects, status, HandleRange.ALL),
                    limit,
                    cursor));
  }

  private CompletableFuture<ResultPage<DecisionState>> page(
      DecisionFilter filter, int limit, PageCursor cursor) {
    return client
        .query(
            new DecisionsQuery(
                cursor == null ? DecisionStore.FIRST_KEY : cursor.position(), filter, limit))
        .thenApply(
            found ->
                new ResultPage<>(
                    found.states(),
                    found.next() == EntityIds.NONE
                        ? null
                        : new PageCursor(client.epoch(), LISTING, found.next())));
  }

  /** The mentions with which this one has a "same" that stands, and is not in force. */
  CompletableFuture<List<String>> overruledPartners(String mention) {
    return overruledPartners(mention, null, new ArrayList<>());
  }

  private CompletableFuture<List<String>> overruledPartners(
      String mention, PageCursor cursor, List<String> found) {
    return page(
            new DecisionFilter(List.of(mention), List.of(), Status.CONTRADICTED, HandleRange.ALL),
            LINES,
            cursor)
        .thenCompose(
            page -> {
              page.items().stream()
                  .filter(it -> !it.inForce() && it.decision().kind() == Decision.Kind.SAME)
                  .flatMap(it -> it.decision().mentions().stream())
                  .filter(other -> !other.equals(mention))
                  .forEach(found::add);
              return page.next() == null
                  ? CompletableFuture.completedFuture(found)
                  : overruledPartners(mention, page.next(), found);
            });
  }

  /**
   * Some of the decisions on a slice's mentions, as NDJSON.
   *
   * @param rest {@link HandleRange#ALL} at first, and then what the chunk before has left
   */
  public CompletableFuture<LineChunk> lines(HandleRange mentions, HandleRange rest) {
    return client
        .query(
            new DecisionsQuery(
                rest.first(), new DecisionFilter(List.of(), List.of(), null, mentions), LINES))
        .thenApply(
            found -> {
              ByteArrayOutputStream lines = new ByteArrayOutputStream();
              found.states().forEach(state -> lines.writeBytes(DecisionJson.toLine(state)));
              HandleRange left =
                  found.next() == EntityIds.NONE
                      ? null
                      : new HandleRange(found.next(), DecisionStore.LAST_KEY);
              return new LineChunk(lines.toByteArray(), left);
            });
  }
}
