package coref.model.comparison;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;

/**
 * What the corpus says of the words of names: which are names in their own right, and which are
 * aliases of each other.
 *
 * @param person whether the names are persons'
 * @param table nats, by {@link #word} and by {@link #pair}
 */
public record NameVocabulary(boolean person, IdfTable table) {
  /** The key of the IDF of all words that are not listed. */
  public static final long OTHER_WORDS = Hashes.of("\0other words");

  /** A key that is there if most who share a home and differ in a given name are two people. */
  public static final long HAS_RELATIVES = Hashes.of("\0has relatives");

  private static final double UNLISTED = -1;

  /** In nats: any one typo for a word is at least this much rarer than the word. */
  private static final double TYPO_IDF_GAP = 4;

  /** One that knows no word. */
  public static NameVocabulary empty(boolean person) {
    return new NameVocabulary(person, new IdfTable());
  }

  /** The key of a word's IDF among the entities' commonest names. */
  public static long word(String word) {
    return Hashes.of(0, word.hashCode()); // A string remembers its hash code.
  }

  /** The key of two words that stand for each other, in either order. */
  public static long pair(String one, String other) {
    return Hashes.of(1, word(one) + word(other));
  }

  /** Whether even the rarer of two similar words is too common to be a typo for the other. */
  boolean areDistinct(String one, String other) {
    double first = table.get(word(one), UNLISTED);
    double second = first == UNLISTED ? UNLISTED : table.get(word(other), UNLISTED);
    return second != UNLISTED && Math.abs(first - second) < TYPO_IDF_GAP;
  }

  /**
   * Whether two similar words are known to be two people's given names. A source without relatives
   * has Georgina for George only by mistake.
   */
  boolean areOfTwoPersons(String one, String other) {
    return table.has(HAS_RELATIVES) && DistinctWords.areGivenNames(one, other);
  }

  /** Whether several entities have the word in their usual name. */
  boolean isCommon(String word) {
    return table.has(word(word));
  }

  /** See {@link IdfKeys#CROWDS}. */
  boolean allowsForCrowds() {
    return table.has(IdfKeys.CROWDS);
  }

  /** In nats. */
  double idf(String word) {
    return table.get(word(word), table.get(OTHER_WORDS, 0));
  }

  boolean areAliases(String one, String other) {
    return table.has(pair(one, other));
  }

  public void writeTo(ByteWriter out) {
    table.writeTo(out);
  }

  public static NameVocabulary read(ByteReader in, boolean person) {
    return new NameVocabulary(person, IdfTable.read(in));
  }
}
