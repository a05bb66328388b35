package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import coref.query.MentionScorer.EntityScore;
import coref.query.SnapshotReader.SearchHit;
import coref.query.index.EntityPreview;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the entity that a row of somebody's table is about. The row is scored as a mention would
 * be, so its other columns count as evidence, for or against, and exclude nobody.
 */
public record Reconciler(SnapshotReader reader, MentionScorer scorer) {
  /** The most that a row can ask for, and how many of a name are scored however few it does. */
  public static final int MAX_CANDIDATES = 20;

  /** A row: what it could be, and what it says. */
  public record ReconciliationRow(
      List<Mention.Type> types, String name, Map<String, String> attrs, int limit) {}

  /**
   * {@code probability} is the model's, that the row is of this entity and of no other or new one.
   */
  public record RankedMatch(EntityScore entityScore, double probability) {}

  /** The likeliest first. */
  public CompletableFuture<List<RankedMatch>> candidates(ReconciliationRow row) {
    List<EntityScore> fits = new ArrayList<>();
    CompletableFuture<?> found = completedFuture(null);
    for (Mention.Type type : row.name.isBlank() ? List.<Mention.Type>of() : row.types) {
      found = found.thenCompose(before -> entityScores(row, type)).thenAccept(fits::addAll);
    }
    return found.thenApply(all -> weigh(fits, row.limit));
  }

  /** Entities of a like name, and any other that the row would join. */
  private CompletableFuture<List<EntityScore>> entityScores(
      ReconciliationRow row, Mention.Type type) {
    Mention mention = new Mention("", null, type, row.name, row.attrs, null);
    return reader
        .search(new SearchRequest(row.name, type, Map.of(), MAX_CANDIDATES, /* similar= */ true))
        .thenApply(hits -> hits.stream().map(SearchHit::entity).map(EntityPreview::id).toList())
        .thenCompose(
            named ->
                scorer
                    .entityScores(mention, named)
                    .thenApply(
                        fits ->
                            fits.stream()
                                .filter(
                                    entityScore ->
                                        entityScore.gain() > 0
                                            || named.contains(entityScore.entity().id()))
                                .toList()));
  }

  /** A gain is the log odds against the row's being of a new entity. */
  private static List<RankedMatch> weigh(List<EntityScore> fits, int limit) {
    long top = Math.max(0, fits.stream().mapToLong(EntityScore::gain).max().orElse(0));
    double all =
        odds(-top) + fits.stream().mapToDouble(entityScore -> odds(entityScore.gain() - top)).sum();
    return fits.stream()
        .sorted(Comparator.comparingLong(EntityScore::gain).reversed())
        .limit(limit)
        .map(entityScore -> new RankedMatch(entityScore, odds(entityScore.gain() - top) / all))
        .toList();
  }

  private static double odds(long gain) {
    return StrictMath.exp((double) gain / FixedPoint.NAT);
  }
}
