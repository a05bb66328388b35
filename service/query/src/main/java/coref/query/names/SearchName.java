package coref.query.names;

import coref.dataflow.codec.Hashes;
import coref.model.features.NameWords;
import coref.model.mentions.Mention;
import coref.model.text.EditDistance;
import coref.model.text.Homoglyphs;
import coref.model.text.Romanization;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A name as search sees it. Spellings that differ in case, accents, script, punctuation or the
 * order of their words are one name.
 */
public final class SearchName {
  /** The score of the very name that was asked for. Any other scores less. */
  public static final int EXACT = 100;

  /** Names that are so alike differ by a typo or a minor word at most. */
  public static final int NEAR = 80;

  public static final int NO_MATCH = 0;

  /** What a word in another romanization costs. */
  public static final int SOUND_COST = 16;

  private static final int MAX_WORDS = 32;

  /** A long can number all orders of this many words. */
  private static final int MAX_NUMBERED_WORDS = 15;

  private static final int MAX_INITIALS = 2;

  /** Among all the ways to run words together, one is often vaguely alike by chance. */
  private static final double JOINED_DISTANCE = 0.4;

  private static final int MAX_TYPOS = 2;
  private static final int MINOR_WORD_COST = 2;
  private static final int SPELLING_COST = 4;
  private static final int EXTRA_WORD_COST = 8;
  private static final int TYPO_COST = 12;
  private static final int INITIAL_COST = 20;

  private final List<String> words;

  // Each is worked out when it is first needed.
  private List<String> majorWords;
  private List<String> sorted;
  private List<String> tellingWords;
  private List<String> initials;
  private int[] steadyHashes;
  private long hash;

  public SearchName(List<String> words) {
    this.words = words;
  }

  /** In the order of the spelling. */
  public List<String> words() {
    return words;
  }

  /** A spelling is indexed and sought under each of these. Nearly all have one. */
  public static List<SearchName> readings(NameSpelling spelling) {
    List<SearchName> names = new ArrayList<>(1);
    List<List<String>> readings = NameWords.readings(spelling.text(), spelling.type(), MAX_WORDS);
    String asItLooks = Homoglyphs.inOneScript(spelling.text());
    if (!asItLooks.equals(spelling.text())) {
      readings =
          Stream.concat(
                  readings.stream(),
                  NameWords.readings(asItLooks, spelling.type(), MAX_WORDS).stream())
              .distinct()
              .toList();
    }
    for (List<String> words : readings) {
      // A name without a letter or a digit is still found by itself.
      names.add(
          new SearchName(words.isEmpty() ? List.of(spelling.text().replaceAll("\\s", "")) : words));
    }
    return names;
  }

  /** The first of its {@link #readings}. */
  public static SearchName of(String spelling, Mention.Type type) {
    return readings(new NameSpelling(type, spelling)).get(0);
  }

  /** The words, the longest first: equal for equal names. */
  public List<String> sorted() {
    if (sorted == null) {
      List<String> copy = new ArrayList<>(words);
      copy.sort((a, b) -> a.length() == b.length() ? a.compareTo(b) : b.length() - a.length());
      sorted = copy;
    }
    return sorted;
  }

  /** A hash of the name, whose lowest bit is the type. */
  public long key(Mention.Type type) {
    if (hash == 0) {
      sorted().forEach(word -> hash = Hashes.of(hash, Hashes.of(word)));
    }
    return (hash & ~1L) | TypeBit.of(type);
  }

  /** Tells apart the orders in which one name's words are written. It is small for few words. */
  public long order() {
    long order = 0;
    for (String word : words) {
      int place = sorted().indexOf(word);
      order =
          words.size() <= MAX_NUMBERED_WORDS
              ? order * words.size() + place
              : Hashes.of(order, place);
    }
    return order;
  }

  /**
   * The words that carry the name, the longest first: no initials or minor words, unless it has
   * nothing else.
   */
  public List<String> majorWords() {
    if (majorWords == null) {
      List<String> major = new ArrayList<>(sorted());
      major.removeIf(SearchName::isMinor);
      majorWords = major.isEmpty() ? sorted : major;
    }
    return majorWords;
  }

  /** The major words in the order of the spelling, without particles unless it has few others. */
  public List<String> tellingWords() {
    if (tellingWords == null) {
      List<String> major = new ArrayList<>(words);
      major.retainAll(majorWords());
      List<String> telling = new ArrayList<>(major);
      telling.removeIf(NameWords::isParticle);
      tellingWords = telling.size() < 2 ? major : telling;
    }
    return tellingWords;
  }

  /** The first of the major words in the spelling, or the last. */
  public String outerWord(boolean first) {
    for (int i = 0; ; i++) {
      String word = words.get(first ? i : words.size() - 1 - i);
      if (majorWords().contains(word)) {
        return word;
      }
    }
  }

  /** Its first initial in the spelling, or "". */
  public String initial() {
    return initials().isEmpty() ? "" : initials().get(0);
  }

  /** Its first few distinct initials in the spelling. */
  public List<String> initials() {
    if (initials == null) {
      List<String> found = new ArrayList<>(0);
      for (String word : words) {
        if (word.length() == 1 && found.size() < MAX_INITIALS && !found.contains(word)) {
          found.add(word);
        }
      }
      initials = found;
    }
    return initials;
  }

  private static boolean isMinor(String word) {
    return word.length() <= 1 || NameWords.MINOR.contains(word);
  }

  /**
   * How well another name answers a search for this one, from {@link #NO_MATCH} to {@link #EXACT}.
   * Words are paired off: equal ones first, then other spellings, then by a typo, by sound, and by
   * an initial. Only one of the two names may have major words left over.
   */
  public int score(SearchName other, Mention.Type type) {
    return score(other, type, /* inOrder= */ true);
  }

  /** Words are run together only if the other name has them {@code inOrder}, or rotated. */
  public int score(SearchName other, Mention.Type type, boolean inOrder) {
    return score(other, type, inOrder, /* soundFirst= */ false);
  }

  private int score(SearchName other, Mention.Type type, boolean inOrder, boolean soundFirst) {
    WordPairing pairing = new WordPairing(words, other.words);
    int equal = pairing.pairOff(String::equals);
    int respelled = pairing.pairOff(SearchName::isSpelling);
    respelled += inOrder ? pairing.pairOffJoined(String::equals) : 0;
    int bySound = soundFirst ? pairing.pairOff(SearchName::soundAlike) : 0;
    int typos = pairing.pairOff(SearchName::isTypo);
    if (typos > MAX_TYPOS && !soundFirst) {
      // Another romanization often differs in one letter of each word.
      return score(other, type, inOrder, /* soundFirst= */ true);
    }
    bySound += soundFirst ? 0 : pairing.pairOff(SearchName::soundAlike);
    bySound += inOrder ? pairing.pairOffJoined((a, b) -> soundAlike(a, b, JOINED_DISTANCE)) : 0;
    int initials = pairing.pairOff(SearchName::isInitial);
    int myExtra = majorCount(words, pairing.mine());
    int theirExtra = majorCount(other.words, pairing.theirs());
    // One word's sound says too little of a longer name.
    if ((equal + respelled + typos + initials == 0 && bySound <= Math.min(1, myExtra + theirExtra))
        || typos > MAX_TYPOS
        || (myExtra > 0 && theirExtra > 0)) {
      return NO_MATCH;
    }
    // "Sainsbury Stores" may mean "J Sainsbury", but "Maria Okafor" does not mean "J Okafor".
    if (type == Mention.Type.PERSON
        && ((theirExtra > 0 && hasOnlyUnpairedInitials(pairing.mine()))
            || (myExtra > 0 && other.hasOnlyUnpairedInitials(pairing.theirs())))) {
      return NO_MATCH;
    }
    int extra = myExtra + theirExtra;
    int paired = Long.bitCount(pairing.mine()) + Long.bitCount(pairing.theirs());
    int minor = words.size() + other.words.size() - paired - extra;
    int cost =
        respelled * SPELLING_COST
            + typos * TYPO_COST
            + bySound * SOUND_COST
            + initials * INITIAL_COST
            + minor * MINOR_WORD_COST;
    return Math.max(1, EXACT - cost - extra * EXTRA_WORD_COST);
  }

  /** Whether one of its words is this one, but for a typo or the romanization. */
  public boolean hasWordLike(String other) {
    if (steadyHashes == null) {
      steadyHashes = words.stream().mapToInt(ConsonantCode::steadyHash).toArray();
    }
    int steady = ConsonantCode.steadyHash(other);
    for (int i = 0; i < words.size(); i++) {
      String word = words.get(i);
      if (word.equals(other)
          || isTypo(word, other)
          || (steady == steadyHashes[i] && soundAlike(word, other))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has one major word, and beside that initials of which none has a partner. */
  private boolean hasOnlyUnpairedInitials(long paired) {
    return majorWords().size() == 1
        && !initials().isEmpty()
        && IntStream.range(0, words.size())
            .noneMatch(i -> words.get(i).length() == 1 && (paired >>> i & 1) == 1);
  }

  /** Whether they differ only by an abbreviation, or by how an umlaut is written. */
  public static boolean isSpelling(String a, String b) {
    return NameWords.writtenOut(a).equals(NameWords.writtenOut(b))
        || (a.length() > 2
            && b.length() > 2
            && a.length() != b.length()
            && a.charAt(0) == b.charAt(0)
            && Romanization.withoutUmlauts(a).equals(Romanization.withoutUmlauts(b)));
  }

  private static boolean isTypo(String a, String b) {
    return Math.min(a.length(), b.length()) > 1 && EditDistance.between(a, b, 1) == 1;
  }

  private static boolean soundAlike(String a, String b) {
    return soundAlike(a, b, 1);
  }

  private static boolean soundAlike(String a, String b, double distance) {
    return ConsonantCode.steadyHash(a) == ConsonantCode.steadyHash(b)
        && Phonemes.distance(a, b, distance) <= distance
        && !isMinor(a)
        && !isMinor(b)
        && (ConsonantCode.leadsTo(a, b) || ConsonantCode.leadsTo(b, a));
  }

  private static boolean isInitial(String a, String b) {
    return (a.length() == 1 && b.startsWith(a)) || (b.length() == 1 && a.startsWith(b));
  }

  private static int majorCount(List<String> words, long paired) {
    int count = 0;
    for (int i = 0; i < words.size(); i++) {
      count += (paired >>> i & 1) == 1 || isMinor(words.get(i)) ? 0 : 1;
    }
    return count;
  }
}
