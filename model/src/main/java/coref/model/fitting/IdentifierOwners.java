package coref.model.fitting;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import coref.model.features.Features;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each identifier, the entity of the uniform sample that has nearly all of its mentions.
 *
 * <p>The fit's search leaves a few small pieces of a very large entity apart, under shortened or
 * garbled names. Counted as holders, they would make its identifier seem a placeholder, and then
 * each typo of it would be a conflict. See journal/pieces-of-a-giant.md.
 */
final class IdentifierOwners {
  /** An owner has at least this share of the identifier's mentions. */
  private static final double MIN_SHARE = 0.8;

  private record Holder(int entity, int mentions, List<String> name) {}

  private final Map<String, Holder> owners = new HashMap<>();

  IdentifierOwners(List<List<SampledMention>> entities) {
    Map<String, Integer> mentions = new HashMap<>();
    for (int entity = 0; entity < entities.size(); entity++) {
      for (var held : namesByIdentifier(entities.get(entity)).entrySet()) {
        Holder holder = new Holder(entity, held.getValue().size(), commonest(held.getValue()));
        mentions.merge(held.getKey(), holder.mentions, Integer::sum);
        owners.merge(
            held.getKey(), holder, (one, other) -> other.mentions > one.mentions ? other : one);
      }
    }
    owners
        .entrySet()
        .removeIf(it -> it.getValue().mentions < MIN_SHARE * mentions.get(it.getKey()));
  }

  /**
   * Whether a mention of this entity gives the identifier of another, with most of that one's name.
   *
   * @param entity its index among the entities
   */
  boolean isOfStrayPiece(Features mention, int entity) {
    Holder owner = owners.get(mention.identifier());
    if (owner == null || owner.entity == entity) {
      return false;
    }
    List<String> name = mention.name().words();
    long shared = owner.name.stream().distinct().filter(name::contains).count();
    return 2 * shared > Math.min(name.size(), owner.name.size());
  }

  private static Map<String, List<List<String>>> namesByIdentifier(List<SampledMention> entity) {
    return entity.stream()
        .filter(SampledMention::uniform)
        .map(SampledMention::features)
        .filter(mention -> mention.identifier() != null)
        .collect(
            groupingBy(Features::identifier, mapping(mention -> mention.name().words(), toList())));
  }

  /** Of equally common names, the first. */
  private static List<String> commonest(List<List<String>> names) {
    Map<List<String>, Long> counts = names.stream().collect(groupingBy(name -> name, counting()));
    return Collections.max(names, Comparator.comparingLong(counts::get));
  }
}
