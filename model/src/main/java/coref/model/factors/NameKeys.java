package coref.model.factors;

import coref.model.Hashes;
import coref.model.factors.Keys.Kind;
import coref.model.features.Nicknames;
import coref.model.features.Words;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;

/** The part of {@link Keys} that follows from a name, worked out once for all who bear it. */
final class NameKeys {
  /** In nats: where more than some seven entities hold a name's key, a value makes a better one. */
  static final double CROWDED = 2;

  /** And a key that more than some fifty hold hardly ever finds the right one. */
  private static final double HOPELESS = 4;

  final Weights weights;
  final long wholeKey;

  /** The whole keys of the other names that the mention declares. */
  final long[] aliasKeys;

  /** The sounds of the family name or first word, and of the most telling other word. */
  final long clan;

  final long other;

  /** The clan's key: with the first initial, unless the clan is rare. */
  final long clanKey;

  /** Whether many hold that key, and whether far too many do. */
  final boolean crowded;

  final boolean hopeless;

  /** The other word with the clan's first letters, for when the rest of those are mistyped. */
  final long beginningKey;

  final long[] rareWordKeys;

  NameKeys(Wording name, Weights weights) {
    this.weights = weights;
    boolean person = weights.person();
    String clanWord = person ? name.last() : name.first();
    clan = sound(clanWord, weights);
    other = sound(person ? Nicknames.formal(name.first()) : heaviestAfterFirst(name), weights);
    int letters = clanWord.charAt(0) << 8 | (clanWord.length() > 1 ? clanWord.charAt(1) : 0);
    beginningKey = Kind.BEGINNING.key(other, letters, weights);

    long[] keys = new long[name.words.length];
    int count = 0;
    boolean rare = false;
    for (String word : name.words) {
      rare = Keys.isRare(TraitValues.word(word, weights), weights);
      if (rare) {
        keys[count++] = Kind.WORD.key(sound(word, weights), 0, weights);
      }
    }
    rareWordKeys = Arrays.copyOf(keys, count);
    clanKey =
        rare || !person
            ? Kind.WORD.key(clan, 0, weights)
            : Kind.INITIAL.key(clan, name.first().charAt(0), weights);
    double nats = TraitValues.word(clanWord, weights) + (person ? TraitValues.INITIAL : 0);
    crowded = nats < weights.unique() - CROWDED;
    hopeless = nats < weights.unique() - HOPELESS;
    wholeKey = wholeKey(name, weights);
    aliasKeys =
        Stream.iterate(name.alias, Objects::nonNull, alias -> alias.alias)
            .mapToLong(alias -> wholeKey(alias, weights))
            .toArray();
  }

  /** Alike for either order of a person's names, with or without middle names. */
  static long wholeKey(Wording name, Weights weights) {
    long sounds =
        weights.person()
            ? Hashes.of(0, sound(name.first(), weights)) + Hashes.of(0, sound(name.last(), weights))
            : Words.sound(name.joined());
    return Kind.NAME.key(sounds, 0, weights);
  }

  private static String heaviestAfterFirst(Wording name) {
    int heaviest = Math.min(1, name.words.length - 1);
    for (int i = 2; i < name.words.length; i++) {
      heaviest = name.weights[i] > name.weights[heaviest] ? i : heaviest;
    }
    return name.words[heaviest];
  }

  private static long sound(String word, Weights weights) {
    return Words.sound(weights.person() ? Nicknames.formal(word) : word);
  }
}
