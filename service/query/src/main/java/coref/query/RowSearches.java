package coref.query;

import coref.model.features.AttributeKeys;
import coref.model.mentions.Mention;
import coref.query.index.AttributeTerms;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** The searches by which reconciliation and screening find the entities with a row's values. */
public final class RowSearches {
  /** So many holders of each value are scored. */
  public static final int MAX_HOLDERS = 5;

  private static final int MAX_SOUGHT_VALUES = 64;
  private static final int MAX_NARROWING_KEYS = 4;
  private static final List<String> NARROWING_FIRST =
      List.of("birth_date", "postcode", "org", "city");

  private RowSearches() {}

  /**
   * A search for each value that can find an entity alone. If there are too many, the keys take
   * turns, so that a long list of addresses does not displace the one phone number.
   */
  public static List<SearchRequest> byValue(
      Mention.Type type, Map<String, List<String>> attrs, int limit) {
    Queue<Iterator<Map<String, String>>> keys = new ArrayDeque<>();
    attrs.forEach(
        (key, values) ->
            keys.add(
                AttributeTerms.partsOf(key, String.join(";", values)).stream()
                    .distinct()
                    .map(part -> Map.of(key, part))
                    .filter(SearchRequest::canFindAlone)
                    .iterator()));
    List<SearchRequest> searches = new ArrayList<>();
    while (!keys.isEmpty() && searches.size() < MAX_SOUGHT_VALUES) {
      Iterator<Map<String, String>> values = keys.remove();
      if (values.hasNext()) {
        searches.add(new SearchRequest(null, type, values.next(), limit));
        keys.add(values);
      }
    }
    return searches;
  }

  /** For a name that more entities have than can be scored: finds those that agree with the row. */
  public static List<SearchRequest> amongNamesakes(
      String name, Mention.Type type, Map<String, List<String>> attrs) {
    return attrs.keySet().stream()
        .sorted(Comparator.comparing(key -> !NARROWING_FIRST.contains(AttributeKeys.identity(key))))
        .flatMap(
            key ->
                AttributeTerms.partsOf(key, attrs.get(key).get(0)).stream()
                    .limit(1)
                    .map(value -> Map.of(key, value)))
        .limit(MAX_NARROWING_KEYS)
        .map(value -> new SearchRequest(name, type, value, MAX_HOLDERS))
        .toList();
  }
}
