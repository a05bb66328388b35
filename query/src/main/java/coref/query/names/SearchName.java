package coref.query.names;

import static java.util.stream.Collectors.toUnmodifiableSet;

import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * A name as search sees it. Spellings that differ in case, accents, script, punctuation or the
 * order of their words are one name.
 */
public final class SearchName {
  /** The score of the very name that was asked for. Any other scores less. */
  public static final int EXACT = 100;

  public static final int NO_MATCH = 0;

  private static final int MAX_WORDS = 32;
  private static final int MAX_TYPOS = 2;
  private static final int MINOR_WORD_COST = 2;
  private static final int EXTRA_WORD_COST = 8;
  private static final int TYPO_COST = 12;
  private static final int INITIAL_COST = 20;

  private static final Set<String> LEGAL_FORMS =
      Set.of(
          """
          ab ag aps as asa bhd bv bvba cie co company corp corporation cv gmbh inc incorporated jsc
          kft kg kgaa kk lda limited llc llp lp ltd ltda mbh nv oao ojsc ooo oy oyj pao pjsc plc pte
          pty pvt sa sarl sas sdn se sl spa sprl srl sro ug zao"""
              .split("\\s+"));

  /** Legal forms, titles and joining words, which people often leave out. */
  private static final Set<String> MINOR =
      Stream.concat(
              LEGAL_FORMS.stream(),
              Stream.of("dr jr miss mr mrs ms prof sir sr and of the".split(" ", -1)))
          .collect(toUnmodifiableSet());

  private final List<String> words;

  // Each is worked out when it is first needed.
  private List<String> majorWords;
  private List<String> sorted;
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
    return SearchTokenizer.readings(spelling.text()).stream()
        .map(words -> of(words, spelling.text(), spelling.type()))
        .toList();
  }

  /** The first of its {@link #readings}. */
  public static SearchName of(String spelling, Mention.Type type) {
    return of(SearchTokenizer.of(spelling), spelling, type);
  }

  private static SearchName of(List<String> words, String spelling, Mention.Type type) {
    if (words.isEmpty()) {
      return new SearchName(List.of(spelling.replaceAll("\\s", "")));
    }
    words = words.subList(0, Math.min(words.size(), MAX_WORDS));
    return new SearchName(type == Mention.Type.COMPANY ? joinLegalForms(words) : words);
  }

  /** In a company's name "N.V." is "nv", wherever it stands. A person's initials stay apart. */
  private static List<String> joinLegalForms(List<String> words) {
    List<String> joined = new ArrayList<>(words.size());
    for (int from = 0, to; from < words.size(); from = to) {
      to = from;
      while (to < words.size() && words.get(to).length() == 1) {
        to++;
      }
      if (to - from < 2 || !LEGAL_FORMS.contains(String.join("", words.subList(from, to)))) {
        to = from + 1;
      }
      joined.add(String.join("", words.subList(from, to)));
    }
    return joined;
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
    for (String word : words) {
      if (word.length() == 1) {
        return word;
      }
    }
    return "";
  }

  private static boolean isMinor(String word) {
    return word.length() <= 1 || MINOR.contains(word);
  }

  public static boolean isMistypedMinor(String word) {
    return MINOR.stream()
        .anyMatch(minor -> minor.length() > 2 && SearchTokenizer.oneTypoApart(word, minor));
  }

  /**
   * How well another name answers a search for this one, from {@link #NO_MATCH} to {@link #EXACT}.
   * Words are paired off: equal ones first, then by a typo, then by an initial. Only one of the two
   * names may have major words left over.
   */
  public int score(SearchName other) {
    WordPairing pairing = new WordPairing(words, other.words);
    int equal = pairing.pairOff(String::equals);
    int typos = pairing.pairOff(SearchName::isTypo);
    int initials = pairing.pairOff(SearchName::isInitial);
    int paired = equal + typos + initials;
    int myExtra = majorCount(words, pairing.mine);
    int theirExtra = majorCount(other.words, pairing.theirs);
    if (paired == 0 || typos > MAX_TYPOS || (myExtra > 0 && theirExtra > 0)) {
      return NO_MATCH;
    }
    int extra = myExtra + theirExtra;
    int minor = words.size() + other.words.size() - 2 * paired - extra;
    int cost = typos * TYPO_COST + initials * INITIAL_COST + minor * MINOR_WORD_COST;
    return Math.max(1, EXACT - cost - extra * EXTRA_WORD_COST);
  }

  private static boolean isTypo(String a, String b) {
    return Math.min(a.length(), b.length()) > 1 && SearchTokenizer.oneTypoApart(a, b);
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

  /** Two lists of words, and a bit for each word that has found its partner. */
  private static final class WordPairing {
    private final List<String> myWords;
    private final List<String> theirWords;
    private long mine;
    private long theirs;

    WordPairing(List<String> myWords, List<String> theirWords) {
      this.myWords = myWords;
      this.theirWords = theirWords;
    }

    int pairOff(BiPredicate<String, String> alike) {
      int pairs = 0;
      for (int i = 0; i < myWords.size(); i++) {
        for (int j = 0; j < theirWords.size() && (mine >>> i & 1) == 0; j++) {
          if ((theirs >>> j & 1) == 0 && alike.test(myWords.get(i), theirWords.get(j))) {
            mine |= 1L << i;
            theirs |= 1L << j;
            pairs++;
          }
        }
      }
      return pairs;
    }
  }
}
