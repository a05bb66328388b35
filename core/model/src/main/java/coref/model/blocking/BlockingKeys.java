package coref.model.blocking;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.WeightedValue;
import coref.model.factors.FrequencyClass;
import coref.model.factors.MultiValuedFactor;
import coref.model.factors.TokenEncoding;
import coref.model.factors.TopicFactor;
import coref.model.factors.TopicSettings;
import coref.model.factors.Weights;
import coref.model.features.IdentifierParser;
import coref.model.text.IdentifierScope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The blocking keys of one mention, which say where the search looks for its entity. A rare value
 * is a key by itself. A frequent one is combined with a part of the name, so that few unrelated
 * mentions share a key and no single typo changes all keys.
 *
 * @param birthDate or null
 * @param identifier or null
 * @param topics or null
 */
public record BlockingKeys(
    Weights weights,
    WeightedValue name,
    WeightedValue birthDate,
    WeightedValue identifier,
    MultiValuedFactor multiValued,
    TopicFactor topics) {
  /**
   * Each key costs a row on disk, so the weaker kinds are added only while a mention has fewer than
   * this.
   */
  private static final int USUAL_KEY_COUNT = 9;

  private static final int MAX_KEYS = 24;
  private static final int TOKENS = 4;

  /** A common name does not identify the entity, so this many of the mention's values get keys. */
  private static final int TOKENS_FOR_COMMON_NAME = 10;

  /**
   * A common value of low weight is mostly noise, so common values get keys only among this many of
   * the heaviest.
   */
  private static final int ANY_TOKENS = 6;

  /**
   * If the name is very common, this many of the heaviest values are also combined with each other.
   */
  private static final int PAIRED_TOKENS = 3;

  private static final int COARSE_TOKENS = 4;
  private static final int HASHED_TOKENS = 16;

  /** This many are also combined with the name less its last word. */
  private static final int SHORTENED_TOKENS = 2;

  // In nats: the logs of how many entities hold one of a name's keys.
  private static final double MAYBE_ONE_MORE = -2;
  private static final double TOO_MANY_TO_TRY = 4;
  private static final double TOO_MANY_FOR_ONE_VALUE = 6;
  private static final double HOT_LOG_COUNT = 7;

  enum Kind {
    NAME,
    WORD,
    INITIAL,
    BEGINNING,
    IDENTIFIER,
    DATE,
    VALUE;

    /** Odd, so that no bit of a hash is lost, and more than there are kinds for both types. */
    private static final long KINDS = 17;

    long key(long first, long second, Weights weights) {
      return key(first, second, weights.person());
    }

    long key(long first, long second, boolean person) {
      return Hashes.of(first * KINDS + 2L * ordinal() + (person ? 0 : 1), second);
    }
  }

  /** The key of all holders of an identifier's code that is not masked. */
  public static long ofIdentifier(String code, boolean person) {
    return ofIdentifier(code, 0, person);
  }

  private static long ofIdentifier(String code, long with, boolean person) {
    return Kind.IDENTIFIER.key(Hashes.of(IdentifierScope.strip(code)), with, person);
  }

  /** Alike for the usual ways to write one name. */
  public long nameKey() {
    return NameBlockingKeys.wholeKey(name.words(), weights);
  }

  /** The first of these that the mention has: month of birth, identifier, heaviest value. */
  public long secondaryKey() {
    if (birthDate != null || identifier != null) {
      return birthDate != null ? Hashes.of(0, birthDate.month()) : identifier.code();
    }
    int[] tokens = multiValued.heaviest(1);
    return Hashes.of(0, tokens.length == 0 ? 0 : tokens[0]);
  }

  /**
   * Further keys, for the idle search, which stores none and can compare the members of a large
   * block: the surname however common it is, and the heaviest values without the surname, which may
   * be mistyped or changed.
   */
  public long[] coarse() {
    NameBlockingKeys named = NameBlockingKeys.of(name, weights);
    int[] tokens = multiValued.heaviest(COARSE_TOKENS);
    long[] keys = new long[tokens.length + 1];
    for (int t = 0; t < tokens.length; t++) {
      boolean common = TokenEncoding.frequencyClass(tokens[t]) == FrequencyClass.COMMON;
      keys[t] = Kind.VALUE.key(tokens[t], common ? named.other : 0, weights);
    }
    keys[tokens.length] = named.surnameKey;
    return keys;
  }

  /** Hashes of the values that keys are made from, each by itself however common it is. */
  public int[] valueHashes() {
    IntArrayList hashes = new IntArrayList(multiValued.heaviest(HASHED_TOKENS));
    NameBlockingKeys named = NameBlockingKeys.of(name, weights);
    hashes.add(Long.hashCode(named.wholeKey));
    hashes.add(Long.hashCode(named.surnameKey));
    hashes.add(Long.hashCode(named.other));
    if (birthDate != null) {
      hashes.add(Long.hashCode(birthDate.code()));
      hashes.add(Long.hashCode(secondaryKey()));
    }
    return hashes.toIntArray();
  }

  /** The most useful first. */
  public long[] all() {
    NameBlockingKeys named = NameBlockingKeys.of(name, weights);
    boolean crowded = named.isSurnameFrequent();
    KeyList keys = new KeyList();
    keys.add(named.wholeKey);
    for (long key : named.aliasKeys) {
      keys.add(key);
    }
    if (!crowded) {
      keys.add(named.surnameKey);
    }
    if (identifier != null) {
      String[] codes = identifier.words().words;
      for (int i = 0; i < Math.min(codes.length, MAX_KEYS / 3); i++) {
        long with = IdentifierParser.isMasked(codes[i]) ? named.shortest() : 0;
        keys.add(ofIdentifier(codes[i], with, weights.person()));
      }
    }
    if (birthDate != null) {
      long with = FrequencyClass.isRare(birthDate.nats(), weights) ? 0 : named.other;
      keys.add(Kind.DATE.key(birthDate.month(), named.shortest(), weights));
      keys.add(Kind.DATE.key(birthDate.code(), with, weights));
    }
    if (topics != null && !topics.isEmpty()) {
      for (long word : topics.keys(TopicSettings.of(weights).keys())) {
        keys.add(Kind.VALUE.key(word, 0, weights));
      }
    }
    boolean ambiguous = crowded && named.logNameEntities > MAYBE_ONE_MORE;
    int[] tokens = multiValued.heaviest(ambiguous ? TOKENS_FOR_COMMON_NAME : TOKENS);
    int commons = 0;
    for (int t = 0; t < tokens.length; t++) {
      if (TokenEncoding.frequencyClass(tokens[t]) != FrequencyClass.COMMON
          || commons++ < TOKENS
          || t < ANY_TOKENS) {
        keys.add(valueKey(tokens[t], named));
      }
    }
    if (tokens.length > 0 && TokenEncoding.frequencyClass(tokens[0]) != FrequencyClass.RARE) {
      // It may be rarer than the model can tell, and then finds the entity under any name.
      keys.add(Kind.VALUE.key(tokens[0], 0, weights));
    }
    if (named.fullKey != 0 && named.logNameEntities > FrequencyClass.FEW) {
      keys.add(named.fullKey);
    }
    if (named.shortened != null && ambiguous) {
      for (int t = 0; t < Math.min(SHORTENED_TOKENS, tokens.length); t++) {
        keys.add(valueKey(tokens[t], named.shortened));
      }
    }
    if (named.logNameEntities > HOT_LOG_COUNT) {
      addPairs(tokens, named, keys);
    }
    addWeaker(ambiguous ? new int[0] : tokens, named, keys);
    return keys.toArray();
  }

  private long valueKey(int token, NameBlockingKeys named) {
    return Kind.VALUE.key(
        token, shortestSelectiveName(named, TokenEncoding.frequencyClass(token)), weights);
  }

  /** The least part of the name that, with such a value, few unrelated mentions share. */
  private static long shortestSelectiveName(NameBlockingKeys named, FrequencyClass frequencyClass) {
    return switch (frequencyClass) {
      case RARE -> 0;
      case MODERATE -> named.initials;
      case FREQUENT -> named.shortest();
      case COMMON ->
          named.logSurnameEntities > TOO_MANY_FOR_ONE_VALUE ? named.wholeKey : named.shortest();
    };
  }

  /** Among thousands of namesakes, many share any one value. */
  private void addPairs(int[] tokens, NameBlockingKeys named, KeyList keys) {
    for (int i = 1; i < Math.min(PAIRED_TOKENS, tokens.length); i++) {
      for (int j = 0; j < i; j++) {
        long both = Hashes.of(0, tokens[i]) + Hashes.of(0, tokens[j]);
        keys.add(Kind.VALUE.key(both, named.wholeKey, weights));
      }
    }
    int left = birthDate == null ? 0 : PAIRED_TOKENS;
    for (int token : tokens) {
      if (TokenEncoding.frequencyClass(token) == FrequencyClass.COMMON && left-- > 0) {
        keys.add(Kind.DATE.key(birthDate.month(), Hashes.of(named.wholeKey, token), weights));
      }
    }
  }

  private void addWeaker(int[] tokens, NameBlockingKeys named, KeyList keys) {
    for (long key : named.rareWordKeys) {
      keys.addIfRoom(key);
    }
    keys.addIfRoom(named.prefixKey);
    for (int token : tokens) {
      if (TokenEncoding.frequencyClass(token) != FrequencyClass.RARE) {
        keys.addIfRoom(Kind.VALUE.key(token, named.other, weights));
      }
    }
    if (named.logSurnameEntities <= TOO_MANY_TO_TRY) {
      keys.addIfRoom(
          named.surnameKey); // Even if its block is large, it may be the only key of a mention that
      // has just a name.
    }
  }

  /** The first {@link #MAX_KEYS} distinct keys. */
  private static final class KeyList {
    private final long[] keys = new long[MAX_KEYS];
    private int size;

    void add(long key) {
      boolean wanted = size < MAX_KEYS;
      for (int i = 0; i < size && wanted; i++) {
        wanted = keys[i] != key;
      }
      if (wanted) {
        keys[size++] = key;
      }
    }

    void addIfRoom(long key) {
      if (size < USUAL_KEY_COUNT) {
        add(key);
      }
    }

    long[] toArray() {
      return size == MAX_KEYS ? keys : Arrays.copyOf(keys, size);
    }
  }
}
