package coref.model.blocking;

import coref.dataflow.codec.Hashes;
import coref.model.blocking.BlockingKeys.Kind;
import coref.model.comparison.ValueWords;
import coref.model.comparison.WeightedValue;
import coref.model.factors.FrequencyClass;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import coref.model.features.Nicknames;
import coref.model.text.WordNormalizer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The part of {@link BlockingKeys} that follows from a name, computed once for all mentions with
 * that name.
 */
final class NameBlockingKeys {
  final Weights weights;
  final long wholeKey;

  /** The whole keys of the other names that the mention declares. */
  final long[] aliasKeys;

  /** The phonetic codes of the family name or first word, and of the rarest other word. */
  final long surname;

  final long other;

  /** The surname's key: with the first initial, unless the surname is rare. */
  final long surnameKey;

  /** The first letters of the two words, in either order. */
  final long initials;

  /**
   * In nats: the logs of how many entities are expected to hold the whole key, and the surname's.
   */
  final double logNameEntities;

  final double logSurnameEntities;

  /** The other word with the surname's first letters, for when the rest of those are mistyped. */
  final long prefixKey;

  final long[] rareWordKeys;

  /** Of a person with three names or more: the whole key with a middle initial. Otherwise 0. */
  final long fullKey;

  /**
   * Those of the name without its last word, or null. That may be a second family name, or a middle
   * name after a family name that came first.
   */
  final NameBlockingKeys shortened;

  @SuppressWarnings("ReferenceEquality") // Comparing two models' weights would take far longer.
  static NameBlockingKeys of(WeightedValue name, Weights weights) {
    if (name.cachedKeys instanceof NameBlockingKeys cached && cached.weights == weights) {
      return cached;
    }
    NameBlockingKeys keys = new NameBlockingKeys(name.words(), weights);
    name.cachedKeys = keys;
    return keys;
  }

  NameBlockingKeys(ValueWords name, Weights weights) {
    this.weights = weights;
    boolean person = weights.person();
    String surnameWord = person ? name.last() : name.first();
    surname = sound(surnameWord, weights);
    String otherWord = person ? Nicknames.formal(name.first()) : heaviestAfterFirst(name);
    other = sound(otherWord, weights);
    // A company's later words come and go.
    String second = person ? otherWord : name.words[Math.min(1, name.words.length - 1)];
    initials = Hashes.of(1, surnameWord.charAt(0)) + Hashes.of(1, second.charAt(0));
    int letters =
        surnameWord.charAt(0) << 8 | (surnameWord.length() > 1 ? surnameWord.charAt(1) : 0);
    prefixKey = Kind.BEGINNING.key(other, letters, weights);

    long[] keys = new long[name.words.length];
    int count = 0;
    boolean rare = false;
    for (String word : name.words) {
      rare = FrequencyClass.isRare(ValueWeighting.word(word, weights), weights);
      if (rare) {
        keys[count++] = Kind.WORD.key(sound(word, weights), 0, weights);
      }
    }
    rareWordKeys = Arrays.copyOf(keys, count);
    surnameKey =
        rare || !person
            ? Kind.WORD.key(surname, 0, weights)
            : Kind.INITIAL.key(surname, otherWord.charAt(0), weights);
    double nats = ValueWeighting.word(surnameWord, weights) + (person ? ValueWeighting.INITIAL : 0);
    logSurnameEntities = weights.uniqueIdf() - nats;
    logNameEntities =
        weights.uniqueIdf() - (double) unitsOfWholeKey(name, person) / WeightedValue.PER_NAT;
    wholeKey = wholeKey(name, weights);
    int words = name.words.length;
    boolean middle = person && words > 2;
    fullKey = middle ? Kind.NAME.key(wholeKey, name.words[1].charAt(0), weights) : 0;
    shortened =
        middle && name.words[words - 2].length() > 1
            ? new NameBlockingKeys(withoutLastWord(name), weights)
            : null;
    LongArrayList aliases = new LongArrayList(0);
    for (ValueWords alias = name.alias; alias != null; alias = alias.alias) {
      aliases.add(wholeKey(alias, weights));
    }
    aliasKeys = aliases.toLongArray();
  }

  /** Whether more than a few entities have the surname's key. */
  boolean isSurnameFrequent() {
    return logSurnameEntities > FrequencyClass.FEW;
  }

  /** The surname, with the initial if it needs that. */
  long shortest() {
    return isSurnameFrequent() ? surnameKey : surname;
  }

  /** Alike for either order of a person's names, with or without middle names. */
  static long wholeKey(ValueWords name, Weights weights) {
    long sounds =
        weights.person()
            ? Hashes.of(0, sound(name.first(), weights)) + Hashes.of(0, sound(name.last(), weights))
            : WordNormalizer.phoneticCode(name.joined());
    return Kind.NAME.key(sounds, 0, weights);
  }

  private static ValueWords withoutLastWord(ValueWords name) {
    int last = name.words.length - 2;
    int[] weights = {name.weights[0], name.weights[last]};
    String[] words = {name.words[0], name.words[last]};
    return new ValueWords(words, weights, weights[0] + weights[1], name.shape, null);
  }

  private static int unitsOfWholeKey(ValueWords name, boolean person) {
    int units = 0;
    for (int i = 0; i < name.words.length; i++) {
      units += person && i > 0 && i < name.words.length - 1 ? 0 : name.weights[i];
    }
    return units;
  }

  private static String heaviestAfterFirst(ValueWords name) {
    int heaviest = Math.min(1, name.words.length - 1);
    for (int i = 2; i < name.words.length; i++) {
      heaviest = name.weights[i] > name.weights[heaviest] ? i : heaviest;
    }
    return name.words[heaviest];
  }

  private static long sound(String word, Weights weights) {
    return WordNormalizer.phoneticCode(weights.person() ? Nicknames.formal(word) : word);
  }
}
