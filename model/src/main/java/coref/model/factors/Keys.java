package coref.model.factors;

import coref.model.Hashes;
import coref.model.features.Nicknames;
import coref.model.features.Words;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Where the search looks for a mention's entity. Each key pairs two things, so that few strangers
 * share it, and no one typo or missing attribute spoils them all.
 *
 * @param birthDate or null
 * @param identifier or null
 */
public record Keys(
    boolean person, Value name, Value birthDate, Value identifier, Bag values) {
  private static final int TOKENS = 4;
  private static final int TOKENS_WITHOUT_CLAN = 2;

  /** Alike for either order of a person's names, with or without middle names. */
  public long nameKey() {
    long sounds = 0;
    if (person) {
      sounds = Hashes.of(0, sound(name.first())) + Hashes.of(0, sound(name.last()));
    } else {
      sounds = Words.sound(String.join("", name.words));
    }
    return key(0, sounds, 0);
  }

  public long furtherKey() {
    if (birthDate != null) {
      return Hashes.of(month());
    }
    int[] tokens = values.heaviestFirst();
    return identifier != null
        ? Hashes.of(identifier.first())
        : Hashes.of(0, tokens.length == 0 ? 0 : tokens[0]);
  }

  public long[] all() {
    LongSet keys = new LongArraySet(16);
    long clan = sound(person ? name.last() : name.first());
    long other = sound(person ? name.first() : rarestAfterFirst());
    keys.add(nameKey());
    if (person) {
      keys.add(key(1, Hashes.of(name.first()) + Hashes.of(name.last()), 0));
      keys.add(key(2, clan, name.first().charAt(0)));
    } else {
      keys.add(key(1, clan, 0));
      keys.add(key(1, other, 0));
    }
    if (identifier != null) {
      keys.add(key(3, Hashes.of(identifier.first()), 0));
    }
    int[] tokens = values.heaviestFirst();
    if (birthDate != null) {
      keys.add(key(4, Hashes.of(month()), clan));
      keys.add(key(4, Hashes.of(month()), other));
      if (tokens.length > 0) {
        keys.add(key(5, Hashes.of(birthDate.first()), tokens[0]));
      }
    }
    for (int i = 0; i < Math.min(TOKENS, tokens.length); i++) {
      keys.add(key(6, tokens[i], clan));
      if (i < TOKENS_WITHOUT_CLAN) {
        keys.add(person ? key(6, tokens[i], other) : key(7, tokens[i], 0));
      }
    }
    return keys.toLongArray();
  }

  private String month() {
    return birthDate.first().substring(0, Math.min(6, birthDate.first().length()));
  }

  private String rarestAfterFirst() {
    int rarest = Math.min(1, name.words.length - 1);
    for (int i = 2; i < name.words.length; i++) {
      rarest = name.weights[i] > name.weights[rarest] ? i : rarest;
    }
    return name.words[rarest];
  }

  private long sound(String word) {
    return Words.sound(person ? Nicknames.formal(word) : word);
  }

  private long key(int kind, long first, long second) {
    return Hashes.of(Hashes.of(2L * kind + (person ? 0 : 1), first), second);
  }
}
