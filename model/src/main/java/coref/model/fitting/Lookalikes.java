package coref.model.fitting;

import coref.model.Hashes;
import coref.model.Mention;
import coref.model.factors.Relation;
import coref.model.factors.Trait;
import coref.model.factors.TraitValues;
import coref.model.factors.Value;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.Field;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/**
 * Measures how often two mentions of one clan that share a rare value are relatives, and not one
 * entity. Noise spoils a name or a date; relatives differ in both. It needs no partition, so a
 * search that has merged the households cannot hide them.
 */
final class Lookalikes {
  /** At this share of relatives, conflicts cost half of the most that they can. */
  private static final double HALF = 0.02;

  private static final double IMAGINED = 20;

  private Lookalikes() {}

  /** From 0, if a conflict among look-alikes is mere noise, to 1, if it marks a relative. */
  static double strictness(List<Observation> observations, Mention.Type type, Weights weights) {
    double relatives = IMAGINED * HALF;
    double pairs = IMAGINED;
    Long2ObjectMap<Features> lastHolder = new Long2ObjectOpenHashMap<>();
    for (Observation observation : observations) {
      Features one = observation.features();
      Trait code = one.birthDate() != null ? Trait.BIRTH_DATE : Trait.IDENTIFIER;
      if (one.birthDate() == null && one.identifier() == null) {
        continue;
      }
      long clan = Hashes.of(one.name().clan(type));
      Features other = null;
      for (Field field : one.fields()) {
        for (long token : field.tokens()) {
          if (weights.rarity(field, token) > 0.6 * weights.unique()) {
            Features last = lastHolder.put(Hashes.of(clan + code.ordinal(), token), one);
            other = last != null ? last : other;
          }
        }
      }
      if (other != null) {
        pairs++;
        relatives +=
            differ(code, one, other, weights) && differ(Trait.NAME, one, other, weights) ? 1 : 0;
      }
    }
    double share = relatives / pairs;
    return share * share / (share * share + HALF * HALF);
  }

  private static boolean differ(Trait trait, Features one, Features other, Weights weights) {
    Value mine = TraitValues.of(trait, one, weights);
    Value theirs = TraitValues.of(trait, other, weights);
    return !mine.equals(theirs)
        && trait.compare(mine, theirs, weights.person()).relation().compareTo(Relation.VARIANT)
            >= 0;
  }
}
