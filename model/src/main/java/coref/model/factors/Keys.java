package coref.model.factors;

import coref.model.Hashes;
import coref.model.features.Nicknames;
import coref.model.features.Words;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Where the search looks for a mention's entity. What is rare is a key by itself, and what is
 * common is paired with a name, so that few strangers share a key and no one typo spoils them all.
 *
 * @param birthDate or null
 * @param identifier or null
 */
public record Keys(
    Weights weights, Value name, Value birthDate, Value identifier, Circumstances circumstances) {
  /** Each is a row on disk. Only a mention with few attributes has room for the weaker kinds. */
  private static final int MOST = 9;

  private static final int TOKENS = 4;

  /** In nats: what up to some twenty entities share is rare enough. */
  private static final double CROWD = 3;

  private enum Kind {
    NAME,
    WORD,
    INITIAL,
    BEGINNING,
    IDENTIFIER,
    DATE,
    VALUE
  }

  /** Alike for either order of a person's names, with or without middle names. */
  public long nameKey() {
    return weights.person()
        ? key(Kind.NAME, Hashes.of(0, sound(name.first())) + Hashes.of(0, sound(name.last())), 0)
        : key(Kind.NAME, Words.sound(name.joined()), 0);
  }

  /** The first of these that the mention has: month of birth, identifier, heaviest value. */
  public long furtherKey() {
    if (birthDate != null || identifier != null) {
      return Hashes.of(birthDate != null ? month() : identifier.first());
    }
    int[] tokens = circumstances.heaviest(1);
    return Hashes.of(0, tokens.length == 0 ? 0 : tokens[0]);
  }

  /** The most useful first. */
  public long[] all() {
    String clanWord = weights.person() ? name.last() : name.first();
    String otherWord = weights.person() ? Nicknames.formal(name.first()) : heaviestAfterFirst();
    long clan = sound(clanWord);
    long other = sound(otherWord);
    int[] tokens = circumstances.heaviest(TOKENS);

    LongList keys = new LongArrayList(2 * MOST);
    add(keys, nameKey());
    boolean alone = !weights.person() || isRare(clanWord);
    add(keys, alone ? key(Kind.WORD, clan, 0) : key(Kind.INITIAL, clan, name.first().charAt(0)));
    if (identifier != null) {
      add(keys, key(Kind.IDENTIFIER, Hashes.of(identifier.first()), 0));
    }
    if (birthDate != null) {
      add(keys, key(Kind.DATE, Hashes.of(month()), clan));
      add(keys, key(Kind.DATE, Hashes.of(birthDate.first()), isRare(birthDate.nats()) ? 0 : other));
    }
    for (int token : tokens) {
      add(keys, key(Kind.VALUE, token, Token.isCommon(token) ? clan : 0));
    }
    if (tokens.length > 0 && Token.isCommon(tokens[0])) {
      add(keys, key(Kind.VALUE, tokens[0], 0));
    }
    for (String word : name.words) {
      if (keys.size() < MOST && isRare(word)) {
        add(keys, key(Kind.WORD, sound(word), 0));
      }
    }
    add(
        keys,
        key(
            Kind.BEGINNING,
            other,
            Hashes.of(clanWord.substring(0, Math.min(2, clanWord.length())))));
    for (int token : tokens) {
      if (Token.isCommon(token)) {
        add(keys, key(Kind.VALUE, token, other));
      }
    }
    return keys.toLongArray();
  }

  private static void add(LongList keys, long key) {
    if (keys.size() < MOST && !keys.contains(key)) {
      keys.add(key);
    }
  }

  private boolean isRare(String word) {
    return isRare(TraitValues.word(word, weights));
  }

  private boolean isRare(double nats) {
    return nats > weights.unique() - CROWD;
  }

  private String month() {
    return birthDate.first().substring(0, Math.min(6, birthDate.first().length()));
  }

  private String heaviestAfterFirst() {
    int heaviest = Math.min(1, name.words.length - 1);
    for (int i = 2; i < name.words.length; i++) {
      heaviest = name.weights[i] > name.weights[heaviest] ? i : heaviest;
    }
    return name.words[heaviest];
  }

  private long sound(String word) {
    return Words.sound(weights.person() ? Nicknames.formal(word) : word);
  }

  private long key(Kind kind, long first, long second) {
    return Hashes.of(Hashes.of(2L * kind.ordinal() + (weights.person() ? 0 : 1), first), second);
  }
}
