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
import java.util.Arrays;

/**
 * The part of {@link BlockingKeys} that follows from a name, computed once for all mentions with
 * that name.
 */
final class NameBlockingKeys {
  private static final long[] NO_KEYS = {};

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
    this(name, idfs(name, weights), weights);
  }

  /** All are looked up at once, so that the cache misses overlap. */
  private static double[] idfs(ValueWords name, Weights weights) {
    double[] idfs = new double[name.words.length];
    for (int i = 0; i < idfs.length; i++) {
      idfs[i] = ValueWeighting.word(name.words[i], weights);
    }
    return idfs;
  }

  private NameBlockingKeys(ValueWords name, double[] idfs, Weights weights) {
    this.weights = weights;
    boolean person = weights.person();
    int words = name.words.length;
    int surnameAt = person ? words - 1 : 0;
    String surnameWord = name.words[surnameAt];
    surname = sound(surnameWord, weights);
    String otherWord = person ? Nicknames.formal(name.first()) : heaviestAfterFirst(name);
    other = sound(otherWord, weights);
    // A company's later words come and go.
    String second = person ? otherWord : name.words[Math.min(1, name.words.length - 1)];
    initials = Hashes.of(1, surnameWord.charAt(0)) + Hashes.of(1, second.charAt(0));
    int letters =
        surnameWord.charAt(0) << 8 | (surnameWord.length() > 1 ? surnameWord.charAt(1) : 0);
    prefixKey = Kind.BEGINNING.key(other, letters, weights);

    long[] keys = NO_KEYS;
    boolean rare = false;
    for (int i = 0; i < words; i++) {
      rare = FrequencyClass.isRare(idfs[i], weights);
      if (rare) {
        long sound = i == surnameAt ? surname : sound(name.words[i], weights);
        keys = with(keys, Kind.WORD.key(sound, 0, weights));
      }
    }
    rareWordKeys = keys;
    surnameKey =
        rare || !person
            ? Kind.WORD.key(surname, 0, weights)
            : Kind.INITIAL.key(surname, otherWord.charAt(0), weights);
    double nats = idfs[surnameAt] + (person ? ValueWeighting.INITIAL : 0);
    logSurnameEntities = weights.uniqueIdf() - nats;
    logNameEntities =
        weights.uniqueIdf() - (double) unitsOfWholeKey(name, person) / WeightedValue.PER_NAT;
    wholeKey =
        person ? wholeKey(sound(name.first(), weights), surname, weights) : wholeKey(name, weights);
    boolean middle = person && words > 2;
    fullKey = middle ? Kind.NAME.key(wholeKey, name.words[1].charAt(0), weights) : 0;
    shortened =
        middle && name.words[words - 2].length() > 1
            ? new NameBlockingKeys(
                withoutLastWord(name), new double[] {idfs[0], idfs[words - 2]}, weights)
            : null;
    long[] aliases = NO_KEYS;
    for (ValueWords alias = name.alias; alias != null; alias = alias.alias) {
      aliases = with(aliases, wholeKey(alias, weights));
    }
    aliasKeys = aliases;
  }

  private static long[] with(long[] keys, long key) {
    long[] more = Arrays.copyOf(keys, keys.length + 1);
    more[keys.length] = key;
    return more;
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
    return weights.person()
        ? wholeKey(sound(name.first(), weights), sound(name.last(), weights), weights)
        : Kind.NAME.key(WordNormalizer.phoneticCode(name.joined()), 0, weights);
  }

  private static long wholeKey(long firstSound, long lastSound, Weights weights) {
    return Kind.NAME.key(Hashes.of(0, firstSound) + Hashes.of(0, lastSound), 0, weights);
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
