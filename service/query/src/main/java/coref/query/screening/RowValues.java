package coref.query.screening;

import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.features.ReadingRules;
import coref.query.SearchRequest;
import coref.query.index.AttributeTerms;
import coref.query.names.NameSpelling;
import coref.query.screening.RowEvidence.Value;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.LongStream;

/** Which of a row's values are sought. */
final class RowValues {
  private static final int MAX_NARROWING_KEYS = 4;
  private static final List<String> NARROWING_FIRST =
      List.of("birth_date", "postcode", "org", "city");

  private RowValues() {}

  /**
   * At most so many of those that can find an entity alone. The keys take turns, so that a long
   * list of addresses does not displace the one phone number.
   *
   * @param learnedKeys see {@link LearnedIdentifiers#keys}
   */
  static List<Value> identifying(
      Map<String, List<String>> attrs, Set<String> learnedKeys, int most) {
    Queue<Iterator<Value>> keys = new ArrayDeque<>();
    attrs.forEach(
        (key, values) ->
            keys.add(
                AttributeTerms.partsOf(key, String.join(";", values)).stream()
                    .distinct()
                    .flatMap(part -> ifIdentifying(key, part, learnedKeys).stream())
                    .iterator()));
    List<Value> sought = new ArrayList<>();
    while (!keys.isEmpty() && sought.size() < most) {
      Iterator<Value> values = keys.remove();
      if (values.hasNext()) {
        sought.add(values.next());
        keys.add(values);
      }
    }
    return sought;
  }

  private static Optional<Value> ifIdentifying(String key, String text, Set<String> learnedKeys) {
    if (SearchRequest.canFindAlone(Map.of(key, text))) {
      return Optional.of(valueOf(key, text));
    }
    if (!learnedKeys.contains(AttributeKeys.identity(key))) {
      return Optional.empty();
    }
    long[] terms = valueOf(ReadingRules.IDENTIFIER, text).terms();
    return Optional.of(new Value(AttributeKeys.canonical(key), text, true, terms));
  }

  private static Value valueOf(String key, String text) {
    return new Value(
        AttributeKeys.canonical(key),
        text,
        AttributeKeys.namesAnyIdentifier(AttributeKeys.identity(key)),
        AttributeTerms.ofAnyIdentifier(new AttributeValue(key, text)));
  }

  /** The value as one of an entity's attributes has it, or else as the row has it. */
  static Value asStored(Value sought, List<Map<String, String>> stored) {
    return stored.stream()
        .flatMap(attrs -> attrs.entrySet().stream())
        .filter(attr -> AttributeKeys.namesAnyIdentifier(AttributeKeys.identity(attr.getKey())))
        .flatMap(
            attr ->
                AttributeTerms.partsOf(attr.getKey(), attr.getValue()).stream()
                    .map(part -> valueOf(attr.getKey(), NameSpelling.shorten(part))))
        .filter(
            it -> LongStream.of(it.terms()).anyMatch(LongArrayList.wrap(sought.terms())::contains))
        .findFirst()
        .orElse(sought);
  }

  /** Those that may tell the row's party from its namesakes, each alone. */
  static List<Map<String, String>> narrowing(Map<String, List<String>> attrs) {
    return attrs.keySet().stream()
        .sorted(Comparator.comparing(key -> !NARROWING_FIRST.contains(AttributeKeys.identity(key))))
        .flatMap(
            key ->
                AttributeTerms.partsOf(key, attrs.get(key).get(0)).stream()
                    .limit(1)
                    .map(value -> Map.of(key, value)))
        .limit(MAX_NARROWING_KEYS)
        .toList();
  }
}
