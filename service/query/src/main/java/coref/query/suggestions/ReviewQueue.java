package coref.query.suggestions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.confidence.Finding;
import coref.inference.schema.EntityIds;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.suggestions.EntityScan.Position;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Lists the suggestions for one entity, or for all.
 *
 * <p>Nothing is stored for it, so an epoch pays nothing. In return the list of all is ranked only
 * roughly: larger entities come first, and each stretch of them is ranked by itself.
 */
public record ReviewQueue(DoubtFinder finder) {
  public static final int MAX_LIMIT = 100;

  private static final List<Long> LEAST_SIZES = List.of(64L, 8L, 2L, 1L);
  private static final int STRETCH = 512;

  /** More than a stretch can have suggestions. */
  private static final long PLACES = 1 << 16;

  /** No other listing has a number near it. A cursor adds its sweep and its place to it. */
  private static final long FIRST_LISTING = -(1L << 40);

  /** Empty if there is no such entity. A retired id stands for its successor. */
  public CompletableFuture<Optional<ResultPage<Suggestion>>> of(
      String id, int limit, PageCursor cursor) {
    return finder
        .reader()
        .entity(id, 1, null)
        .thenCompose(
            found -> {
              if (found.isEmpty()) {
                return completedFuture(Optional.empty());
              }
              long entity = EntityIds.parse(found.get().entity().id());
              if (cursor != null && cursor.listing() != entity) {
                throw PageCursor.refused();
              }
              long from = cursor == null ? 0 : cursor.position();
              IntFunction<PageCursor> at = place -> new PageCursor(epoch(), entity, place);
              return finder
                  .findings(entity)
                  .thenCompose(findings -> page(findings, from, limit, at, null))
                  .thenApply(Optional::of);
            });
  }

  /** A page may be short or empty, and still not be the last. */
  public CompletableFuture<ResultPage<Suggestion>> all(int limit, PageCursor cursor) {
    long place = cursor == null ? 0 : cursor.listing() - FIRST_LISTING;
    if (place < 0 || place >= PLACES * LEAST_SIZES.size()) {
      throw PageCursor.refused();
    }
    Position start = new Position((int) (place / PLACES), cursor == null ? 0 : cursor.position());
    return new EntityScan(finder.reader().shards(), LEAST_SIZES)
        .read(start, STRETCH)
        .thenCompose(
            stretch -> {
              PageCursor after = stretch.next() == null ? null : cursor(stretch.next(), 0);
              return finder
                  .findings(stretch.entities())
                  .thenCompose(
                      found ->
                          page(
                              ranked(found),
                              place % PLACES,
                              limit,
                              at -> cursor(start, at),
                              after));
            });
  }

  private static List<Finding> ranked(List<Finding> findings) {
    return findings.stream()
        .filter(Finding::isListed)
        .sorted(Comparator.comparingDouble(finding -> -finding.doubt().priority()))
        .toList();
  }

  private CompletableFuture<ResultPage<Suggestion>> page(
      List<Finding> findings, long from, int limit, IntFunction<PageCursor> at, PageCursor after) {
    if (from > findings.size()) {
      throw PageCursor.refused();
    }
    int end = Math.min(findings.size(), (int) from + limit);
    return finder
        .suggestions(findings.subList((int) from, end))
        .thenApply(items -> new ResultPage<>(items, end < findings.size() ? at.apply(end) : after));
  }

  private PageCursor cursor(Position start, int place) {
    return new PageCursor(epoch(), FIRST_LISTING + start.sweep() * PLACES + place, start.key());
  }

  private long epoch() {
    return finder.reader().shards().epoch();
  }
}
