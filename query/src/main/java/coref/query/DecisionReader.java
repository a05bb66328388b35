package coref.query;

import coref.inference.schema.Ids;
import coref.inference.stages.decisions.Docket;
import coref.inference.stages.decisions.Verdict;
import coref.inference.stages.decisions.Verdict.Status;
import coref.model.Decision;
import coref.query.results.Chunk;
import coref.query.results.Cursor;
import coref.query.results.HandleRange;
import coref.query.results.Page;
import coref.query.shard.Asker;
import coref.query.shard.VerdictsFrom;
import coref.query.shard.VerdictsFrom.Wanted;
import coref.store.export.DecisionJson;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads one snapshot's decisions. */
public final class DecisionReader {
  /** What a cursor of decisions lists. No entity has this id. */
  private static final long LISTING = -2;

  private static final int LINES = 256;

  private final Asker asker;

  DecisionReader(Asker asker) {
    this.asker = asker;
  }

  /** What has become of the decision, if it was ever made. */
  public CompletableFuture<Optional<Verdict>> verdict(Decision decision) {
    Wanted wanted = new Wanted(decision.mentions(), null, HandleRange.ALL);
    return asker
        .ask(new VerdictsFrom(Docket.HOME, wanted, Decision.Kind.values().length))
        .thenApply(
            found ->
                found.verdicts().stream().filter(one -> one.decision().equals(decision)).findAny());
  }

  /**
   * The newest first. A page may be short, or empty, before the last.
   *
   * @param mention or null for any, as is {@code status}
   */
  public CompletableFuture<Page<Verdict>> page(
      String mention, Status status, int limit, Cursor cursor) {
    if (cursor != null && (cursor.listing() != LISTING || cursor.position() > Docket.END)) {
      throw Cursor.refused();
    }
    Wanted wanted =
        new Wanted(mention == null ? List.of() : List.of(mention), status, HandleRange.ALL);
    return asker
        .ask(new VerdictsFrom(cursor == null ? Docket.HOME : cursor.position(), wanted, limit))
        .thenApply(
            found ->
                new Page<>(
                    found.verdicts(),
                    found.next() == Ids.NONE
                        ? null
                        : new Cursor(asker.epoch(), LISTING, found.next())));
  }

  /**
   * Some of the decisions on a slice's mentions, as NDJSON.
   *
   * @param rest {@link HandleRange#ALL} at first, and then what the chunk before has left
   */
  public CompletableFuture<Chunk> lines(HandleRange mentions, HandleRange rest) {
    return asker
        .ask(new VerdictsFrom(rest.first(), new Wanted(List.of(), null, mentions), LINES))
        .thenApply(
            found -> {
              ByteArrayOutputStream lines = new ByteArrayOutputStream();
              found.verdicts().forEach(verdict -> lines.writeBytes(DecisionJson.toLine(verdict)));
              HandleRange left =
                  found.next() == Ids.NONE ? null : new HandleRange(found.next(), Docket.END);
              return new Chunk(lines.toByteArray(), left);
            });
  }
}
