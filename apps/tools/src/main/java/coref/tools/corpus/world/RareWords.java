package coref.tools.corpus.world;

/** Made-up words whose frequencies follow Zipf's law, with a tail of any length. */
public final class RareWords {
  private static final String[] ONSETS =
      "b br ch d dr f g gr h j k kl l m n p pr r s sh st t tr v w z".split(" ", -1);
  private static final String[] ENDINGS = "a e i o u an el ir om us ak ed".split(" ", -1);
  private static final int SYLLABLES = ONSETS.length * ENDINGS.length;

  private RareWords() {}

  /** One of so many words. A higher offset makes the commonest less common. */
  public static String draw(SeededRandom random, long words, double offset) {
    return ofRank(random.zipf(words, offset));
  }

  /** Three syllables that are scattered by the rank, so that common words are not all alike. */
  private static String ofRank(long rank) {
    SeededRandom spelling = new SeededRandom(rank).split("spelling");
    StringBuilder word = new StringBuilder();
    for (int i = 0; i < 3; i++) {
      int syllable = spelling.nextBelow(SYLLABLES);
      word.append(ONSETS[syllable % ONSETS.length]).append(ENDINGS[syllable / ONSETS.length]);
    }
    return word.toString();
  }
}
