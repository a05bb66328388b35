package coref.model.fitting;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.model.features.Features;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each identifier, the entity of the uniform sample that has most of its mentions.
 *
 * <p>The fit's search leaves a few small pieces of a very large entity apart, under shortened or
 * garbled names, and may not join a former name. Counted as holders, they would make its identifier
 * seem a placeholder, and then each typo of it would be a conflict. See
 * journal/pieces-of-a-giant.md.
 */
final class IdentifierOwners {
  /** A giant has at least this share of the identifier's mentions. */
  private static final double MIN_SHARE = 0.8;

  private record Holder(int entity, int mentions, Features typical) {}

  private final Map<String, Holder> owners = new HashMap<>();
  private final Map<String, Integer> mentions = new HashMap<>();

  IdentifierOwners(List<List<SampledMention>> entities) {
    for (int entity = 0; entity < entities.size(); entity++) {
      for (var held : byIdentifier(entities.get(entity)).entrySet()) {
        Holder holder = new Holder(entity, held.getValue().size(), commonest(held.getValue()));
        mentions.merge(held.getKey(), holder.mentions, Integer::sum);
        owners.merge(
            held.getKey(), holder, (one, other) -> other.mentions > one.mentions ? other : one);
      }
    }
  }

  /**
   * Whether a mention of this entity gives the identifier of another, and is plainly a piece of it:
   * by its birth date and part of its name, or by most of a giant's name.
   *
   * @param entity its index among the entities
   */
  boolean isOfStrayPiece(Features mention, int entity) {
    Holder owner = owners.get(mention.identifier());
    if (owner == null || owner.entity == entity) {
      return false;
    }
    List<String> name = mention.name().words();
    List<String> ownersName = owner.typical.name().words();
    long shared = ownersName.stream().distinct().filter(name::contains).count();
    String born = mention.birthDate();
    if (shared > 0
        && born != null
        && born.length() == "yyyymmdd".length()
        && born.equals(owner.typical.birthDate())) {
      return true;
    }
    return owner.mentions >= MIN_SHARE * mentions.get(mention.identifier())
        && 2 * shared > Math.min(name.size(), ownersName.size());
  }

  private static Map<String, List<Features>> byIdentifier(List<SampledMention> entity) {
    return entity.stream()
        .filter(SampledMention::uniform)
        .map(SampledMention::features)
        .filter(mention -> mention.identifier() != null)
        .collect(groupingBy(Features::identifier));
  }

  /** The first mention with the commonest name. */
  private static Features commonest(List<Features> mentions) {
    Map<List<String>, Long> counts =
        mentions.stream().collect(groupingBy(it -> it.name().words(), counting()));
    return Collections.max(mentions, Comparator.comparingLong(it -> counts.get(it.name().words())));
  }
}
