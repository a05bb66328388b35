package coref.query;

import coref.query.SnapshotReader.SearchHit;
import java.util.List;

/**
 * A page of a search. It may be short, or empty, although it has a {@code next}.
 *
 * @param total how many entities all the pages list, or at least so many unless {@code
 *     totalIsExact}
 * @param next null on the last page
 */
public record SearchPage(
    List<Result> results, long total, boolean totalIsExact, SearchCursor next) {
  /** An entity, and why it matches: by its name, if one was given, and by each attribute. */
  public record Result(SearchHit hit, List<Reason> matched) {}

  /**
   * One condition that an entity meets.
   *
   * @param key an attribute's, or {@code name}
   * @param value as one of the entity's mentions writes it; null if none of those that were read
   *     does
   * @param mentions how many have the attribute's value; 0 for a name
   */
  public record Reason(String key, String value, long mentions) {}
}
