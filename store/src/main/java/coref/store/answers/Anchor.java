package coref.store.answers;

import static java.util.Comparator.naturalOrder;

import coref.inference.stage.Sharding;
import coref.inference.stage.Table;
import coref.model.Hashes;
import coref.model.Mention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A word under which names are filed in the {@link Lexicon}. It chooses the shard, so a search asks
 * one shard for each of its words.
 *
 * <p>A typo harms one end of one word. So under an anchor a name has a <i>place</i> for the first
 * three letters of a partner, which is another of its words, and one for the last three: four in
 * all for "maria okafor", of which a query with a typo anywhere still knows one. A name of one word
 * is also anchored at each of its ends, and its partners are its initials.
 *
 * <p>A key is, from the top: 27 bits of the anchor; the place, which is 1 bit for the end and 15
 * for the letters; and 20 bits of the name, with its type. So keys that agree in two letters are
 * one {@linkplain Table#GROUP_BITS group}.
 *
 * @param text a word, or an end of one with "…" for the remainder
 */
record Anchor(String text) {
  private static final int LETTER_BITS = 5;
  private static final int LETTERS = 3;
  private static final int NAME_BITS = Table.GROUP_BITS - LETTER_BITS;
  private static final int END_BIT = LETTERS * LETTER_BITS;
  private static final long NAME = (1L << NAME_BITS) - 1;
  private static final long PLACES = (2L << END_BIT) - 1 << NAME_BITS;
  private static final int FILED_WORDS = 8;
  private static final int SOUGHT_WORDS = 5;

  private static final Comparator<String> LONGEST_FIRST =
      Comparator.comparingInt((String word) -> -word.length()).thenComparing(word -> word);

  /**
   * The places from {@code first} to {@code last}.
   *
   * @param like a word like which the names sought have one, or "" for all names
   * @param close whether names with no typo and no initial for a word are found here
   */
  record Range(int first, int last, String like, boolean close) {}

  /** Where a name is filed, whatever the order of its words. The first is likely the rarest. */
  static List<Anchor> of(SearchName name) {
    List<String> words = longest(name, FILED_WORDS);
    Set<Anchor> anchors = new LinkedHashSet<>();
    words.forEach(word -> anchors.add(new Anchor(word)));
    if (words.size() == 1) {
      addEnds(words.get(0), words.get(0).length(), anchors);
    }
    return List.copyOf(anchors);
  }

  /** Where to look for a name and those like it. */
  static Set<Anchor> like(SearchName name) {
    List<String> words = longest(name, SOUGHT_WORDS);
    Set<Anchor> anchors = new LinkedHashSet<>();
    words.forEach(word -> anchors.add(new Anchor(word)));
    if (words.size() == 1) {
      addEnds(words.get(0), words.get(0).length() - 1, anchors);
      addEnds(words.get(0), words.get(0).length() + 1, anchors);
    }
    return anchors;
  }

  /** As long as suits a word of {@code length} letters. */
  private static void addEnds(String word, int length, Set<Anchor> anchors) {
    int end = Math.min(word.length(), headOf(length));
    anchors.add(new Anchor(word.substring(0, end) + "…"));
    anchors.add(new Anchor("…" + word.substring(word.length() - end)));
  }

  private static int headOf(int length) {
    return Math.max(1, Math.min(LETTERS, (length - 1) / 2));
  }

  private static List<String> longest(SearchName name, int most) {
    List<String> words = new ArrayList<>(name.majorWords());
    words.sort(LONGEST_FIRST);
    return words.subList(0, Math.min(most, words.size()));
  }

  private boolean isWord() {
    return text.indexOf('…') < 0;
  }

  /** The first key of a place. */
  long key(int place) {
    return Sharding.key(Hashes.of(text)) & ~(PLACES | NAME) | (long) place << NAME_BITS;
  }

  long lastKey(int place) {
    return key(place) | NAME;
  }

  /** The key of the same name, under the same anchor, in another place. */
  static long move(long key, int place) {
    return key & ~PLACES | (long) place << NAME_BITS;
  }

  static int placeOf(long key) {
    return (int) ((key & PLACES) >>> NAME_BITS);
  }

  /** The key of the entry that lists the name's entities. The order of words does not matter. */
  long home(SearchName name, Mention.Type type) {
    List<String> words = longest(name, FILED_WORDS);
    String partner =
        words.size() == 1
            ? name.words().stream()
                .filter(word -> word.length() == 1)
                .min(naturalOrder())
                .orElse("")
            : words.get((words.indexOf(text) + 1) % words.size());
    return key(byHead(partner)) | name.key(type) & NAME;
  }

  /** The id that the name's {@link Namesakes} have under its first anchor. */
  static long siftedList(SearchName name, Mention.Type type) {
    Anchor first = new Anchor(longest(name, 1).get(0));
    return Namesakes.id(first.home(name, type), first.rest(name));
  }

  /** Whether the order of a name's words makes a difference to its {@link #places}. */
  static boolean heedsOrder(SearchName name) {
    return name.words().size() > 2 && name.majorWords().size() != 2;
  }

  /** The places of a name that is spelt in this order, among which its home may be. */
  int[] places(SearchName name) {
    List<String> words = name.majorWords();
    if (words.size() == 1) {
      return new int[] {byHead(name.initial())};
    }
    String first = words.get(0);
    String last = words.get(words.size() - 1);
    if (text.equals(first) || text.equals(last)) {
      String partner = text.equals(first) ? last : first;
      return new int[] {byHead(partner), byTail(partner)};
    }
    // The word that people leave out may be the first or the last.
    return new int[] {byHead(first), byHead(last)};
  }

  /** Where the names that are like this one lie. */
  Set<Range> rangesLike(SearchName name) {
    List<String> words = new ArrayList<>(longest(name, SOUGHT_WORDS));
    Set<Range> ranges = new LinkedHashSet<>();
    if (words.size() > 1) {
      words.remove(text);
      words.forEach(partner -> addRanges(partner, ranges));
    } else if (text.equals(words.get(0))) {
      ranges.add(range(byHead(name.initial()), name.initial().length(), "", true));
      if (!name.initial().isEmpty()) {
        ranges.add(range(byHead(""), LETTERS, "", true));
      }
    } else {
      ranges.add(range(byHead(name.initial()), LETTERS, words.get(0), false));
    }
    return ranges;
  }

  /** The head and the tail leave a letter between them, so that no typo touches both. */
  private static void addRanges(String partner, Set<Range> ranges) {
    int head = headOf(partner.length());
    int tail = Math.max(1, Math.min(LETTERS, partner.length() - 1 - head));
    ranges.add(range(byHead(partner), head, partner, true));
    ranges.add(range(byTail(partner), tail, partner, false));
    ranges.add(
        range(byHead(partner.substring(0, Math.min(1, partner.length()))), LETTERS, "", false));
    if (SearchName.isMistypedMinor(partner)) {
      ranges.add(range(byHead(""), LETTERS, "", false));
    }
  }

  /** The places that agree with this one in so many letters. */
  private static Range range(int place, int letters, String like, boolean close) {
    int free = (1 << (LETTERS - letters) * LETTER_BITS) - 1;
    return new Range(place & ~free, place | free, like, close);
  }

  /** Past the end of a word, a letter is 0. */
  private static int byHead(String word) {
    int place = 0;
    for (int i = 0; i < LETTERS; i++) {
      place = place << LETTER_BITS | (i < word.length() ? word.charAt(i) % 31 + 1 : 0);
    }
    return place;
  }

  private static int byTail(String word) {
    return 1 << END_BIT | byHead(new StringBuilder(word).reverse().toString());
  }

  /** What entries keep of a name: its words but this one, in order. */
  String rest(SearchName name) {
    List<String> rest = new ArrayList<>(name.words());
    rest.remove(text);
    return new SearchName(rest).text();
  }

  /** The name of which an entry keeps the rest. */
  SearchName name(String rest) {
    List<String> words = new ArrayList<>(4);
    for (int from = 0, to; from < rest.length(); from = to + 1) {
      to = rest.indexOf(' ', from);
      to = to < 0 ? rest.length() : to;
      words.add(rest.substring(from, to));
    }
    if (isWord() || words.isEmpty()) {
      words.add(text);
    }
    return new SearchName(words);
  }

  /** False for an entry of another anchor with the same bits. */
  static boolean isKeyOf(long key, long nameKey) {
    return ((key ^ nameKey) & NAME) == 0;
  }
}
