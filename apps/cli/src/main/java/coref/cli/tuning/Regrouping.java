package coref.cli.tuning;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import coref.model.mentions.Mention;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An entity of one assignment that is in several pieces in another.
 *
 * @param pieces the largest first
 */
record Regrouping(List<List<Mention>> pieces) {
  /** All of them, those with the most mentions outside their largest piece first. */
  static List<Regrouping> between(
      List<Mention> mentions, Map<String, Long> whole, Map<String, Long> apart) {
    Comparator<List<Mention>> bySize = Comparator.comparingInt(List::size);
    return group(mentions, whole).stream()
        .map(entity -> group(entity, apart).stream().sorted(bySize.reversed()).toList())
        .filter(pieces -> pieces.size() > 1)
        .map(Regrouping::new)
        .sorted(Comparator.comparingInt(Regrouping::moved).reversed())
        .toList();
  }

  /** How many mentions are outside the largest piece. */
  int moved() {
    return pieces.stream().skip(1).mapToInt(List::size).sum();
  }

  private static Collection<List<Mention>> group(
      List<Mention> mentions, Map<String, Long> entities) {
    return mentions.stream()
        .collect(groupingBy(mention -> entities.get(mention.id()), LinkedHashMap::new, toList()))
        .values();
  }
}
