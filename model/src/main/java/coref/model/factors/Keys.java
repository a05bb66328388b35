package coref.model.factors;

import coref.model.Hashes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Where the search looks for a mention's entity. What is rare is a key by itself, and what is
 * common is paired with a name, so that few strangers share a key and no one typo spoils them all.
 *
 * @param birthDate or null
 * @param identifier or null
 * @param topics or null
 */
public record Keys(
    Weights weights,
    Value name,
    Value birthDate,
    Value identifier,
    Circumstances circumstances,
    Topics topics) {
  /** Each is a row on disk. Only a mention with few attributes has room for the weaker kinds. */
  private static final int MOST = 9;

  private static final int TOKENS = 4;

  /** In a vast corpus fewer of a name's keys are of use, and further values take their place. */
  private static final int MOST_TOKENS = 8;

  private static final int HASHED_TOKENS = 16;

  /** In nats: what up to some twenty entities share is rare enough. */
  private static final double CROWD = 3;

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
      return Hashes.of(first * KINDS + 2L * ordinal() + (weights.person() ? 0 : 1), second);
    }
  }

  /** Alike for the usual ways to write one name. */
  public long nameKey() {
    return NameKeys.wholeKey(name.wording(), weights);
  }

  /** The first of these that the mention has: month of birth, identifier, heaviest value. */
  public long furtherKey() {
    if (birthDate != null || identifier != null) {
      return birthDate != null ? Hashes.of(0, birthDate.month()) : identifier.code();
    }
    int[] tokens = circumstances.heaviest(1);
    return Hashes.of(0, tokens.length == 0 ? 0 : tokens[0]);
  }

  /** Hashes of the values that keys are made from, each by itself however common it is. */
  public int[] valueHashes() {
    IntArrayList hashes = new IntArrayList(circumstances.heaviest(HASHED_TOKENS));
    hashes.add(Long.hashCode(nameKey()));
    if (birthDate != null) {
      hashes.add(Long.hashCode(birthDate.code()));
      hashes.add(Long.hashCode(furtherKey()));
    }
    return hashes.toIntArray();
  }

  /** The most useful first. */
  public long[] all() {
    NameKeys named = name.keys(weights);
    int[] tokens = circumstances.heaviest(MOST_TOKENS);
    Few keys = new Few();
    keys.add(named.wholeKey);
    for (long key : named.aliasKeys) {
      keys.add(key);
    }
    if (!named.crowded) {
      keys.add(named.clanKey);
    }
    if (identifier != null) {
      keys.add(Kind.IDENTIFIER.key(identifier.code(), 0, weights));
    }
    if (birthDate != null) {
      long with = isRare(birthDate.nats(), weights) ? 0 : named.other;
      keys.add(
          Kind.DATE.key(birthDate.month(), named.crowded ? named.clanKey : named.clan, weights));
      keys.add(Kind.DATE.key(birthDate.code(), with, weights));
    }
    if (topics != null && !topics.isEmpty()) {
      for (long word : topics.keys(TOKENS)) {
        keys.add(Kind.VALUE.key(word, 0, weights));
      }
    }
    int first = named.crowded ? tokens.length : Math.min(TOKENS, tokens.length);
    for (int t = 0; t < first; t++) {
      keys.add(Kind.VALUE.key(tokens[t], Token.isCrowded(tokens[t]) ? named.clan : 0, weights));
    }
    if (tokens.length > 0 && Token.isCrowded(tokens[0])) {
      keys.add(Kind.VALUE.key(tokens[0], 0, weights));
    }
    for (long key : named.rareWordKeys) {
      keys.add(key);
    }
    keys.add(named.beginningKey);
    for (int t = 0; t < first; t++) {
      if (Token.isCrowded(tokens[t])) {
        keys.add(Kind.VALUE.key(tokens[t], named.other, weights));
      }
    }
    if (!named.hopeless) {
      keys.add(named.clanKey); // Crowded, it may still be all that a bare name has.
    }
    return keys.toArray();
  }

  static boolean isRare(double nats, Weights weights) {
    return nats > weights.unique() - CROWD;
  }

  /** The first {@link #MOST} distinct keys. */
  private static final class Few {
    private final long[] keys = new long[MOST];
    private int size;

    void add(long key) {
      boolean wanted = size < MOST;
      for (int i = 0; i < size && wanted; i++) {
        wanted = keys[i] != key;
      }
      if (wanted) {
        keys[size++] = key;
      }
    }

    long[] toArray() {
      return size == MOST ? keys : Arrays.copyOf(keys, size);
    }
  }
}
