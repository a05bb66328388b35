package coref.store.answers;

import coref.inference.stage.Sharding;
import coref.inference.stage.Table;
import coref.model.Hashes;
import coref.model.Mention;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A word under which names are filed in the {@link NameIndex}. It chooses the shard, so a search
 * asks one shard for each of its words.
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
 * <p>One name in a hundred may have a word such as "services", which is more than one shard of a
 * large cluster can hold. There an anchor has several parts, and a search asks them all.
 *
 * @param text a word, or an end of one with "…" for the remainder
 * @param part chosen by the whole name
 */
record Anchor(String text, int part) {
  static final int SHARDS_A_PART = 512;

  private static final int LETTER_BITS = 5;
  private static final int LETTERS = 3;
  private static final int NAME_BITS = Table.GROUP_BITS - LETTER_BITS;
  private static final int END_BIT = LETTERS * LETTER_BITS;
  private static final long NAME = (1L << NAME_BITS) - 1;
  private static final long PLACES = ((2L << END_BIT) - 1) << NAME_BITS;
  private static final int FILED_WORDS = 8;
  private static final int SOUGHT_WORDS = 5;

  /**
   * The places from {@code first} to {@code last}.
   *
   * @param like a word like which the names sought have one, or "" for all names
   * @param close whether names with no typo and no initial for a word are found here
   */
  record Range(int first, int last, String like, boolean close) {}

  /** Where a name is filed, whatever the order of its words. The first is likely the rarest. */
  static List<Anchor> of(SearchName name, Sharding sharding) {
    List<String> words = longest(name, FILED_WORDS);
    int part = partOf(name, sharding);
    List<Anchor> anchors = new ArrayList<>(words.size());
    words.forEach(word -> add(word, part, anchors));
    if (words.size() == 1) {
      addEnds(words.get(0), words.get(0).length(), part, anchors);
    }
    return anchors;
  }

  /** Where to look for a name and those like it. */
  static List<Anchor> like(SearchName name, Sharding sharding) {
    List<String> words = longest(name, SOUGHT_WORDS);
    List<Anchor> anchors = new ArrayList<>();
    for (int part = 0; part < parts(sharding); part++) {
      for (String word : words) {
        add(word, part, anchors);
      }
      if (words.size() == 1) {
        addEnds(words.get(0), words.get(0).length() - 1, part, anchors);
        addEnds(words.get(0), words.get(0).length() + 1, part, anchors);
      }
    }
    return anchors;
  }

  static int partOf(SearchName name, Sharding sharding) {
    return (int) ((name.key(Mention.Type.PERSON) >>> Integer.SIZE) % parts(sharding));
  }

  private static int parts(Sharding sharding) {
    return (sharding.shards() - 1) / SHARDS_A_PART + 1;
  }

  /** As long as suits a word of {@code length} letters. */
  private static void addEnds(String word, int length, int part, List<Anchor> anchors) {
    int end = Math.min(word.length(), headOf(length));
    add(word.substring(0, end) + "…", part, anchors);
    add("…" + word.substring(word.length() - end), part, anchors);
  }

  private static void add(String text, int part, List<Anchor> anchors) {
    Anchor anchor = new Anchor(text, part);
    if (!anchors.contains(anchor)) {
      anchors.add(anchor);
    }
  }

  private static int headOf(int length) {
    return Math.max(1, Math.min(LETTERS, (length - 1) / 2));
  }

  private static List<String> longest(SearchName name, int most) {
    List<String> words = name.majorWords();
    return words.size() <= most ? words : words.subList(0, most);
  }

  private boolean isWord() {
    return text.indexOf('…') < 0;
  }

  /** The first key of a place. */
  long key(int place) {
    return (Sharding.key(Hashes.of(Hashes.of(text), part)) & ~(PLACES | NAME))
        | (long) place << NAME_BITS;
  }

  long lastKey(int place) {
    return key(place) | NAME;
  }

  /** The key of the same name, under the same anchor, in another place. */
  static long move(long key, int place) {
    return (key & ~PLACES) | (long) place << NAME_BITS;
  }

  static int placeOf(long key) {
    return (int) ((key & PLACES) >>> NAME_BITS);
  }

  /** The key of the entry that lists the name's entities. The order of words does not matter. */
  long home(SearchName name, Mention.Type type) {
    List<String> words = longest(name, FILED_WORDS);
    String partner =
        words.size() == 1
            ? name.leastInitial()
            : words.get((words.indexOf(text) + 1) % words.size());
    return key(byHead(partner)) | (name.key(type) & NAME);
  }

  /** The first anchor of a name that is filed under this one. */
  Anchor first(SearchName name) {
    return new Anchor(name.majorWords().get(0), part);
  }

  /** The id that the name's {@link NamesakeList} have here, if it needs any. */
  long list(SearchName name, Mention.Type type) {
    return NamesakeList.id(home(name, type), rest(name));
  }

  /** Whether the order of a name's words makes a difference to its {@link #places}. */
  static boolean heedsOrder(SearchName name) {
    return name.words().size() > 2 && name.majorWords().size() != 2;
  }

  /** The places of a name that is spelt in this order, among which its home may be. */
  int[] places(SearchName name) {
    if (name.majorWords().size() == 1) {
      return new int[] {byHead(name.initial())};
    }
    String first = name.outerWord(true);
    String last = name.outerWord(false);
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
    int free = (1 << ((LETTERS - letters) * LETTER_BITS)) - 1;
    return new Range(place & ~free, place | free, like, close);
  }

  private static int byHead(String word) {
    return letters(word, 0, 1);
  }

  private static int byTail(String word) {
    return 1 << END_BIT | letters(word, word.length() - 1, -1);
  }

  /** Past the end of a word, a letter is 0. */
  private static int letters(String word, int from, int step) {
    int letters = 0;
    for (int i = 0; i < LETTERS; i++) {
      int letter = i < word.length() ? word.charAt(from + i * step) % 31 + 1 : 0;
      letters = letters << LETTER_BITS | letter;
    }
    return letters;
  }

  /** What entries keep of a name: its words but this one, sorted. */
  String rest(SearchName name) {
    List<String> rest = new ArrayList<>(name.sorted());
    rest.remove(text);
    return rest.size() == 1 ? rest.get(0) : String.join(" ", rest);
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
