package coref.query;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.mentions.Mention;
import coref.query.index.AttributeTerms;
import coref.query.postings.TermFilter;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A search for entities by a name, by values, or by both.
 *
 * @param name null if an attribute is an identifier, a phone number, an e-mail address or an
 *     address
 * @param type the only type wanted, or null
 * @param attrs for each of these, some mention of the entity has to have that value, or a date in
 *     that range
 * @param similar whether to fill the page with similar names although an entity has the very name
 * @param dateLayouts the {@linkplain coref.model.Model#dateLayouts layouts} of the corpus's dates,
 *     as far as they are known
 * @param sources unless it is empty, some mention of the entity has to be of one of these
 */
public record SearchRequest(
    String name,
    Mention.Type type,
    Map<String, String> attrs,
    int limit,
    boolean similar,
    Set<String> dateLayouts,
    Set<String> sources) {
  public static final int MAX_LIMIT = 100;

  private static final int MAX_VALUES = 32;
  private static final int MAX_RANGES = 3;

  /** A search that tries similar names only if it finds nobody of the very name. */
  public SearchRequest(String name, Mention.Type type, Map<String, String> attrs, int limit) {
    this(name, type, attrs, limit, /* similar= */ false);
  }

  public SearchRequest(
      String name, Mention.Type type, Map<String, String> attrs, int limit, boolean similar) {
    this(name, type, attrs, limit, similar, Set.of(), Set.of());
  }

  /** Refuses, with a {@link BadInputException}, what cannot be searched for. */
  public SearchRequest {
    name = name == null || name.isBlank() ? null : name;
    SnapshotReader.checkLimit(limit, MAX_LIMIT);
    attrs.forEach(
        (key, value) -> {
          if (value.replace(';', ' ').isBlank()) {
            throw new BadInputException("an \"attr.\" is empty; give it a value, or leave it out");
          }
        });
    if (!attrs.isEmpty()
        && AttributeTerms.required(attrs, dateLayouts).conditions().size() > MAX_VALUES) {
      throw new BadInputException(
          "too many attributes; narrow by at most " + MAX_VALUES + " values");
    }
    if (attrs.entrySet().stream().filter(SearchRequest::isDateRange).count() > MAX_RANGES) {
      throw new BadInputException("too many ranges of dates; narrow by at most " + MAX_RANGES);
    }
    if (name == null && !canFindAlone(attrs)) {
      throw new BadInputException(
          "\"name\" is missing; give a name, or else an identifier, phone, email or address that is no placeholder");
    }
  }

  /** Whether these attributes need no name beside them. */
  public static boolean canFindAlone(Map<String, String> attrs) {
    return !AttributeTerms.searchable(attrs).isEmpty();
  }

  /** Whether its results depend on the layouts of dates. */
  public boolean hasDate() {
    return hasDateRange()
        || attrs.entrySet().stream()
            .anyMatch(
                attr ->
                    AttributeTerms.partsOf(attr.getKey(), attr.getValue()).stream()
                        .anyMatch(
                            part ->
                                new AttributeValue(AttributeKeys.identity(attr.getKey()), part)
                                    .isDate()));
  }

  public boolean hasDateRange() {
    return attrs.entrySet().stream().anyMatch(SearchRequest::isDateRange);
  }

  static boolean isDateRange(Map.Entry<String, String> attr) {
    return SoughtDates.of(attr.getKey(), attr.getValue())
        .filter(it -> it.flaw() == null)
        .isPresent();
  }

  /** One for each of the attribute's values, or for its range of dates. */
  List<TermFilter.Condition> conditionsOf(Map.Entry<String, String> attr) {
    return isDateRange(attr)
        ? List.of(
            SoughtDates.of(attr.getKey(), attr.getValue()).orElseThrow().condition(dateLayouts))
        : AttributeTerms.required(Map.ofEntries(attr), dateLayouts).conditions();
  }

  public SearchRequest withDateLayouts(Set<String> layouts) {
    return new SearchRequest(name, type, attrs, limit, similar, layouts, sources);
  }

  public SearchRequest within(Set<String> wanted) {
    return new SearchRequest(name, type, attrs, limit, similar, dateLayouts, wanted);
  }

  /** The attributes' conditions come first, in their order. */
  public TermFilter filter() {
    TermFilter values =
        new TermFilter(
            attrs.entrySet().stream().flatMap(attr -> conditionsOf(attr).stream()).toList());
    return AttributeTerms.within(sources, values);
  }

  public boolean hasName() {
    return name != null;
  }

  Set<Mention.Type> types() {
    return type == null ? EnumSet.allOf(Mention.Type.class) : EnumSet.of(type);
  }

  /** Equal for requests that have the same results, on pages of whatever length. */
  long fingerprint() {
    return Hashes.of(
        name + "\n" + type + "\n" + new TreeMap<>(attrs) + "\n" + similar + new TreeSet<>(sources));
  }
}
