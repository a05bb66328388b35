package coref.model.fitting;

import coref.dataflow.codec.Hashes;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * A first guess at the entities of one name. A company's name is one company's, and a person's name
 * with n mentions is that of the square root of n people, unless their identifiers show more, or
 * its {@linkplain NameAmbiguityEstimator words} suggest fewer.
 *
 * <p>Too low a guess is never undone: the search merges the namesakes, and the next estimate takes
 * their differing identifiers for noise.
 */
final class InitialNameClusters {
  private final Set<String> identifiers = new HashSet<>(2);
  private int mentions;
  private int identified;

  void add(Features features) {
    mentions++;
    if (features.identifier() != null) {
      identifiers.add(features.identifier());
      identified++;
    }
  }

  /** The number of the mention's entity, once all mentions of the name were added. */
  int clusterOf(Features features, double doubt) {
    int usual = (int) (1 + doubt * (Math.sqrt(mentions) - 1));
    // A very large entity's few typos among many repeats count for little.
    int shown = (int) ((long) identifiers.size() * identifiers.size() / (identified + 1));
    return shown > usual && features.identifier() != null
        ? Math.floorMod(Hashes.of(features.identifier()), shown)
        : Math.floorMod(hint(features), usual);
  }

  /** Equal for mentions that are likely of one person, given that their names are. */
  private static long hint(Features features) {
    String code = features.birthDate() != null ? features.birthDate() : features.identifier();
    if (code != null) {
      return Hashes.of(code);
    }
    long hash = 0;
    for (TokenizedField field : features.fields()) {
      hash = Hashes.of(hash, Arrays.hashCode(field.tokens()));
    }
    return hash;
  }
}
