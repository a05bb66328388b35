package coref.query.screening;

import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.query.MentionScorer;
import coref.query.SnapshotReader;
import coref.query.index.AttributeTerms;
import coref.query.names.NameSpelling;
import coref.query.screening.CandidateFinder.Depth;
import coref.query.screening.CandidateFinder.Row;
import coref.query.screening.Shortlist.Limit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Finds the entities that one row of a list may be about. A missed match does more harm here than a
 * false one, so an entity with a like name is kept even if the model would never join the two.
 *
 * @param executor compares the names
 */
public record Screener(SnapshotReader reader, MentionScorer scorer, Executor executor) {
  public static final int MAX_MATCHES = 20;

  public static final Limit DEFAULT_LIMIT = new Limit(5, MAX_MATCHES);

  /** So many more are scored than are asked for, since rivals lower a match's confidence. */
  private static final int EXTRA_CANDIDATES = 5;

  /** A name that is less alike than this shares a common word at most. */
  private static final int LEAST_SCORE = 30;

  /** Among the entities with a mention of one of these sources, unless there is none. */
  public CompletableFuture<Shortlist> matches(Mention row, Limit limit, Set<String> sources) {
    Map<String, List<String>> attrs = new TreeMap<>();
    MentionAttributes.of(row)
        .forEach((key, value) -> attrs.put(key, AttributeTerms.partsOf(key, value)));
    attrs.values().removeIf(List::isEmpty);
    // Asking for fewer must not change which comes first.
    int listed = Math.max(limit.usual(), DEFAULT_LIMIT.usual());
    CandidateFinder finder =
        new CandidateFinder(
            reader,
            scorer,
            executor,
            new Row(row.type(), NameSpelling.textsOf(row), attrs, List.of(row), sources),
            new Depth(listed + EXTRA_CANDIDATES, listed, MAX_MATCHES, LEAST_SCORE));
    return finder
        .find()
        .thenApply(
            all -> CandidateFinder.weigh(all, scorer).stream().sorted(RowCandidate.BEST_FIRST))
        .thenApply(ranked -> new Shortlist(ranked.toList(), finder.gap()).cut(limit));
  }
}
