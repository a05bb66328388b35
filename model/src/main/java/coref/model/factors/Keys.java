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
    Weights weights, Value name, Value birthDate, Value identifier, Circumstances circumstances) {
  private static final int TOKENS = 4;
  private static final int TOKENS_WITHOUT_CLAN = 1;

  /** In nats: what up to some twenty entities share is a key by itself. */
  private static final double CROWD = 3;

  /** Alike for either order of a person's names, with or without middle names. */
  public long nameKey() {
    long sounds;
    if (weights.person()) {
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
    int[] tokens = circumstances.heaviest(1);
    return identifier != null
        ? Hashes.of(identifier.first())
        : Hashes.of(0, tokens.length == 0 ? 0 : tokens[0]);
  }

  public long[] all() {
    LongSet keys = new LongArraySet(16);
    String clanWord = weights.person() ? name.last() : name.first();
    String otherWord = weights.person() ? name.first() : rarestAfterFirst();
    long clan = sound(clanWord);
    long other = sound(otherWord);
    keys.add(nameKey());
    boolean rareClan = isRare(TraitValues.word(clanWord, weights));
    keys.add(rareClan || !weights.person() ? key(1, clan, 0) : key(2, clan, otherWord.charAt(0)));
    if (isRare(TraitValues.word(otherWord, weights))) {
      keys.add(key(1, other, 0));
    }
    if (identifier != null) {
      keys.add(key(3, Hashes.of(identifier.first()), 0));
    }
    int[] tokens = circumstances.heaviest(TOKENS);
    if (birthDate != null) {
      keys.add(key(4, Hashes.of(month()), clan));
      boolean rare = isRare(birthDate.nats());
      keys.add(key(4, Hashes.of(birthDate.first()), rare ? 0 : other));
    }
    for (int i = 0; i < tokens.length; i++) {
      boolean common = Token.isCommon(tokens[i]);
      keys.add(key(5, tokens[i], common ? clan : 0));
      if (common && i < TOKENS_WITHOUT_CLAN) {
        keys.add(key(5, tokens[i], other));
      }
    }
    return keys.toLongArray();
  }

  private boolean isRare(double nats) {
    return nats > weights.unique() - CROWD;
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
    return Words.sound(weights.person() ? Nicknames.formal(word) : word);
  }

  private long key(int kind, long first, long second) {
    return Hashes.of(Hashes.of(2L * kind + (weights.person() ? 0 : 1), first), second);
  }
}
