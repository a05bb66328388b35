package coref.query.screening;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.features.AttributeKeys;
import coref.model.mentions.Mention;
import coref.query.MentionScorer;
import coref.query.SnapshotReader;
import coref.query.names.NameSpelling;
import coref.query.screening.CandidateFinder.Depth;
import coref.query.screening.CandidateFinder.Row;
import coref.query.screening.CandidateFinder.Scored;
import coref.query.screening.Shortlist.Gap;
import coref.query.screening.Shortlist.Limit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Finds the entity that a row of somebody's table is about. The row is scored as a mention would
 * be, so its other columns count as evidence, for or against, and exclude nobody.
 */
public record Reconciler(SnapshotReader reader, MentionScorer scorer, Executor executor) {
  /** The most that a row can ask for, and how many of a name are scored however few it does. */
  public static final int MAX_CANDIDATES = 20;

  /** The most combinations of its values that a row is scored in. */
  private static final int MAX_COMBINATIONS = 32;

  /** Its clients show no more than a score, so a name that no search finds has to be near. */
  private static final Depth DEPTH =
      new Depth(
          MAX_CANDIDATES,
          Screener.DEFAULT_LIMIT.usual(),
          MAX_CANDIDATES,
          RowCandidate.NOTABLE_NAME);

  /** A row: what it could be, and what it says, with one or more distinct values for each key. */
  public record ReconciliationRow(
      List<Mention.Type> types, String name, Map<String, List<String>> attrs, Limit limit) {}

  /** The likeliest first. */
  public CompletableFuture<Shortlist> candidates(ReconciliationRow row) {
    List<Scored> scored = new ArrayList<>();
    List<CandidateFinder> finders = new ArrayList<>();
    CompletableFuture<?> found = completedFuture(null);
    for (Mention.Type type :
        row.name.isBlank() && row.attrs.isEmpty() ? List.<Mention.Type>of() : row.types) {
      CandidateFinder finder = new CandidateFinder(reader, scorer, executor, as(type, row), DEPTH);
      finders.add(finder);
      found = found.thenCompose(before -> finder.find()).thenAccept(scored::addAll);
    }
    return found.thenApply(
        all -> {
          List<RowCandidate> ranked =
              CandidateFinder.weigh(scored, scorer).stream()
                  .sorted(Comparator.comparingLong(candidate -> -candidate.fit().gain()))
                  .toList();
          Gap gap = null;
          for (CandidateFinder finder : finders) {
            gap = Gap.worse(gap, finder.gap());
          }
          return new Shortlist(ranked, gap).cut(row.limit);
        });
  }

  private static Row as(Mention.Type type, ReconciliationRow row) {
    List<Mention> readings =
        readings(row.attrs).stream()
            .map(attrs -> new Mention("", null, type, row.name, attrs, null))
            .toList();
    List<String> names =
        row.name.isBlank() ? List.of() : NameSpelling.textsOf(readings.get(readings.size() - 1));
    return new Row(type, names, row.attrs, readings, Set.of());
  }

  /**
   * The row with its values as lists, and with each combination of one value a key, since the model
   * reads an address or a date fully only if it stands alone. Keys that would make too many
   * combinations stay lists.
   */
  private static Set<Map<String, String>> readings(Map<String, List<String>> attrs) {
    Map<String, String> asLists = new TreeMap<>();
    attrs.forEach((key, values) -> asLists.put(key, String.join(";", values)));
    // Dates of different years would speak against nobody as a list.
    List<Map<String, String>> dated = expand(List.of(asLists), "birth_date", attrs);
    List<Map<String, String>> combinations = dated;
    for (String key : asLists.keySet()) {
      if (!key.equals("birth_date") && !AttributeKeys.identity(key).equals("associates")) {
        combinations = expand(combinations, key, attrs);
      }
    }
    Set<Map<String, String>> readings = new LinkedHashSet<>(combinations);
    readings.addAll(dated);
    return readings;
  }

  private static List<Map<String, String>> expand(
      List<Map<String, String>> readings, String key, Map<String, List<String>> attrs) {
    List<String> values = attrs.getOrDefault(key, List.of());
    if (values.size() < 2 || readings.size() * values.size() > MAX_COMBINATIONS) {
      return readings;
    }
    return readings.stream()
        .flatMap(others -> values.stream().map(value -> with(others, key, value)))
        .toList();
  }

  private static Map<String, String> with(Map<String, String> attrs, String key, String value) {
    Map<String, String> copy = new TreeMap<>(attrs);
    copy.put(key, value);
    return copy;
  }
}
