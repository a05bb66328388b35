package coref.query.index;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.text.EditDistance;
import coref.query.names.NameSound;
import coref.query.names.SearchName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * An <i>anchor</i>: a word under which names are indexed in the {@link FuzzyNameIndex}. It chooses
 * the shard, so a search for similar names asks one shard for each of its words, on the assumption
 * that one of them has no typo.
 *
 * <p>Under an anchor, names are sorted by their <i>place</i>: the first four letters of a
 * <i>partner</i>, which is another of the name's words. A name of one word is also anchored at each
 * of its ends, of which a typo changes only one, and its partners are its initials.
 *
 * <p>Each name is also anchored at the consonants of its {@link NameSound}, and placed there by its
 * syllables. That finds it when no word is spelled as in the query.
 *
 * <p>A key is, from the top: 25 bits of the anchor; 20 for the place; and 18 bits of the name, with
 * its type. Names with the same key share its row.
 *
 * <p>One name in a hundred may have a word such as "services", which is more than one shard of a
 * large cluster can hold. There an anchor is divided into several parts by a hash of the place, so
 * the parts share the probes for typos among them.
 *
 * @param text a word; an end of one with "…" for the remainder; or consonants after "…~"
 * @param part from 0 to one less than {@code parts}
 */
public record NameIndexKey(String text, int part, int parts) {
  private static final int LETTER_BITS = 5;
  private static final int LETTERS = 4;
  private static final int END_LETTERS = 3;
  private static final int NAME_BITS = 18;
  private static final int LAST_LETTER = (1 << LETTER_BITS) - 1;
  private static final int LAST_PREFIX = (1 << (LETTERS * LETTER_BITS)) - 1;
  private static final long NAME = (1L << NAME_BITS) - 1;
  private static final long PREFIX_MASK = (long) LAST_PREFIX << NAME_BITS;
  private static final int MAX_INDEXED_WORDS = 8;
  private static final int MAX_SEARCHED_WORDS = 5;
  private static final String SOUND = "…~";

  /**
   * The places from {@code first} to {@code last}.
   *
   * @param like the names sought have a word like one of these, unless there is none
   */
  record PrefixRange(int first, int last, List<String> like) {
    static PrefixRange everywhere(List<String> like) {
      return new PrefixRange(0, LAST_PREFIX, like);
    }

    /** A test of a row's bytes that spares decoding most of those that would not be accepted. */
    boolean mayAccept(byte[] row) {
      for (String word : like) {
        int wanted = lettersOf(word);
        int letters = 0;
        for (int at = 0; at <= row.length; at++) {
          int next = at < row.length ? row[at] : ' ';
          if (next > ' ') {
            letters |= 1 << next;
          } else if (next < 0 || Integer.bitCount(letters ^ wanted) <= 2) {
            return true;
          } else {
            letters = 0;
          }
        }
      }
      return like.isEmpty();
    }

    boolean accepts(String rest) {
      for (String word : like) {
        if (hasWordLike(rest, word)) {
          return true;
        }
      }
      return like.isEmpty();
    }
  }

  /** A typo changes at most two bits of this set, which makes it a cheap first test. */
  private static int lettersOf(String word) {
    int letters = 0;
    for (int i = 0; i < word.length(); i++) {
      letters |= 1 << word.charAt(i);
    }
    return letters;
  }

  /** Whether the word, or one a typo away, is among words with spaces between them. */
  private static boolean hasWordLike(String words, String word) {
    int wanted = lettersOf(word);
    int typos = word.length() > 1 ? 1 : 0;
    int letters = 0;
    for (int from = 0, at = 0; at <= words.length(); at++) {
      if (at < words.length() && words.charAt(at) != ' ') {
        letters |= 1 << words.charAt(at);
        continue;
      }
      if (Integer.bitCount(letters ^ wanted) <= 2
          && EditDistance.between(words.substring(from, at), word, 1) <= typos) {
        return true;
      }
      from = at + 1;
      letters = 0;
    }
    return false;
  }

  /** The anchors of a name. Each of its places then chooses {@linkplain #partOf a part}. */
  static List<NameIndexKey> keysToIndex(SearchName name, Sharding sharding) {
    List<String> words = longest(name, MAX_INDEXED_WORDS);
    List<NameIndexKey> anchors = new ArrayList<>(words.size());
    words.forEach(word -> add(new NameIndexKey(word, 0, sharding.keyParts()), anchors));
    if (words.size() == 1) {
      for (String end : endsOf(words.get(0), words.get(0).length())) {
        add(new NameIndexKey(end, 0, sharding.keyParts()), anchors);
      }
    }
    addSounds(name, anchors);
    return anchors;
  }

  /** Where to look for a name and those like it. */
  public static List<NameIndexKey> keysToSearch(SearchName name, Sharding sharding) {
    List<String> words = longest(name, MAX_SEARCHED_WORDS);
    List<String> texts = new ArrayList<>(words);
    if (words.size() == 1) {
      texts.addAll(endsOf(words.get(0), words.get(0).length() - 1));
      texts.addAll(endsOf(words.get(0), words.get(0).length() + 1));
    }
    List<NameIndexKey> anchors = new ArrayList<>();
    texts.forEach(text -> allParts(text, sharding).forEach(part -> add(part, anchors)));
    addSounds(name, anchors);
    return anchors;
  }

  public static List<NameIndexKey> allParts(String text, Sharding sharding) {
    return IntStream.range(0, sharding.keyParts())
        .mapToObj(part -> new NameIndexKey(text, part, sharding.keyParts()))
        .toList();
  }

  /** Where the names of one long word are that begin as this word does. */
  public static List<NameIndexKey> ofLoneWordsBeginningLike(String word, Sharding sharding) {
    return allParts(word.substring(0, Math.min(word.length(), END_LETTERS)) + "…", sharding);
  }

  public static List<NameIndexKey> keysOfSounds(SearchName name) {
    List<NameIndexKey> anchors = new ArrayList<>(2);
    addSounds(name, anchors);
    return anchors;
  }

  /** Few names have one sound, so it needs no parts. */
  private static void addSounds(SearchName name, List<NameIndexKey> anchors) {
    name.sounds()
        .forEach(sound -> add(new NameIndexKey(SOUND + sound.consonants(), 0, 1), anchors));
  }

  /** The part of this anchor that has the place. */
  NameIndexKey partOf(int place) {
    return parts == 1 ? this : new NameIndexKey(text, partAt(place), parts);
  }

  private int partAt(int place) {
    return Math.floorMod(Hashes.of(place, parts), parts);
  }

  /** Whether this part may have any of these places. */
  boolean has(PrefixRange range) {
    return range.first != range.last || partAt(range.first) == part;
  }

  /** Of so many rows in each part, how many this one may read of the range. */
  int shareOf(PrefixRange range, int rows) {
    return range.first == range.last ? rows * parts : rows;
  }

  /** Whether a search for names like this one has anything to read in this part. */
  public boolean mayHaveSimilar(SearchName name) {
    return !otherWords(name).isEmpty()
        || rangesLike(name).stream().anyMatch(this::has)
        || isSound();
  }

  /** As long as suits a word of {@code length} letters. */
  private static List<String> endsOf(String word, int length) {
    int end = Math.min(word.length(), headOf(length));
    return List.of(word.substring(0, end) + "…", "…" + word.substring(word.length() - end));
  }

  private static void add(NameIndexKey indexKey, List<NameIndexKey> anchors) {
    if (!anchors.contains(indexKey)) {
      anchors.add(indexKey);
    }
  }

  public ByteWriter writeTo(ByteWriter out) {
    return out.string(text).varint(part).varint(parts);
  }

  public static NameIndexKey readFrom(ByteReader in) {
    return new NameIndexKey(in.string(), in.count(), in.count());
  }

  private static int headOf(int length) {
    return Math.max(1, Math.min(END_LETTERS, (length - 1) / 2));
  }

  private static List<String> longest(SearchName name, int most) {
    List<String> words = name.majorWords();
    return words.size() <= most ? words : words.subList(0, most);
  }

  private boolean isWord() {
    return text.indexOf('…') < 0;
  }

  boolean isSound() {
    return text.startsWith(SOUND);
  }

  /** The key of a name in a place, by its {@link SearchName#key}. */
  public long key(int place, long name) {
    return (Sharding.key(Hashes.of(Hashes.of(text), part)) & ~(PREFIX_MASK | NAME))
        | (long) place << NAME_BITS
        | (name & NAME);
  }

  /** The places of a name that is spelt in this order. */
  int[] prefixes(SearchName name, Mention.Type type) {
    if (isSound()) {
      return placesBySound(name);
    }
    if (name.majorWords().size() == 1) {
      // "Sainsbury Stores" may mean "J Sainsbury", but "Maria Okafor" does not mean "J Okafor".
      return type == Mention.Type.COMPANY && !name.initial().isEmpty()
          ? new int[] {byHead(name.initial()), byHead("")}
          : new int[] {byHead(name.initial())};
    }
    String first = name.outerWord(true);
    String last = name.outerWord(false);
    if (text.equals(first) || text.equals(last)) {
      String partner = text.equals(first) ? last : first;
      return new int[] {byHead(partner)};
    }
    // The word that people leave out may be the first or the last.
    return new int[] {byHead(first), byHead(last)};
  }

  private int[] placesBySound(SearchName name) {
    return name.sounds().stream()
        .filter(sound -> text.equals(SOUND + sound.consonants()))
        .mapToInt(sound -> (int) Hashes.of(sound.syllables()) & LAST_PREFIX)
        .toArray();
  }

  /** The words of a query that are sought under this anchor. */
  List<String> otherWords(SearchName name) {
    List<String> words = new ArrayList<>(longest(name, MAX_SEARCHED_WORDS));
    if (!words.remove(text)) {
      words.removeIf(word -> SearchName.isSpelling(word, text));
    }
    return isWord() ? words : List.of();
  }

  /** Where the names that are like this one lie, unless a partner begins with a typo. */
  Set<PrefixRange> rangesLike(SearchName name) {
    Set<PrefixRange> ranges = new LinkedHashSet<>();
    if (isSound()) {
      for (int place : placesBySound(name)) {
        ranges.add(range(place, LETTERS, List.of()));
      }
      return ranges;
    }
    List<String> partners = otherWords(name);
    for (String partner : partners) {
      ranges.add(range(byHead(partner), LETTERS - 1, List.of(partner)));
      ranges.add(range(byHead(partner.substring(0, 1)), LETTERS, List.of()));
    }
    if (!isWord()) {
      ranges.add(range(byHead(name.initial()), LETTERS, longest(name, 1)));
      return ranges;
    }
    // The names that have no major word but the anchor.
    ranges.add(range(byHead(""), LETTERS, List.of()));
    ranges.add(range(byHead(name.initial()), LETTERS, List.of()));
    if (partners.isEmpty()) {
      // Those that have more: the initial stands for one of their words, or they have it too.
      ranges.add(range(byHead(name.initial()), name.initial().length(), List.of()));
      if (!name.initial().isEmpty()) {
        ranges.add(PrefixRange.everywhere(List.of(name.initial())));
      }
    }
    return ranges;
  }

  /**
   * The places of the words that differ from this one by a typo in their first three letters: about
   * 160. Trying them all is slower than a second entry by a word's last letters would be, but
   * searches are few, and every new mention would pay for that entry.
   */
  static List<PrefixRange> rangesOfTypos(String word) {
    Set<Integer> places = new TreeSet<>();
    for (int at = 0; at < LETTERS - 1 && at <= word.length(); at++) {
      String before = word.substring(0, at);
      String rest = word.substring(at, Math.min(word.length(), LETTERS + 1));
      String after = rest.isEmpty() ? "" : rest.substring(1);
      places.add(byHead(before + after));
      if (!after.isEmpty()) {
        places.add(byHead(before + after.charAt(0) + rest.charAt(0) + after.substring(1)));
      }
      // Digits have the codes of letters.
      for (char letter = 'a'; letter <= 'z'; letter++) {
        places.add(byHead(before + letter + rest));
        places.add(byHead(before + letter + after));
      }
    }
    return places.stream().map(place -> range(place, LETTERS, List.of(word))).toList();
  }

  /** The places that agree with this one in so many letters. */
  private static PrefixRange range(int place, int letters, List<String> like) {
    int free = (1 << ((LETTERS - letters) * LETTER_BITS)) - 1;
    return new PrefixRange(place & ~free, place | free, like);
  }

  /** Past the end of a word, a letter is 0. */
  private static int byHead(String word) {
    int place = 0;
    for (int i = 0; i < LETTERS; i++) {
      place = place << LETTER_BITS | (i < word.length() ? word.charAt(i) % LAST_LETTER + 1 : 0);
    }
    return place;
  }

  /** What entries keep of a name: its words but this one, sorted. Under a sound, their order. */
  String rest(SearchName name) {
    if (isSound()) {
      List<String> words = new ArrayList<>(name.words());
      Collections.rotate(words, -words.indexOf(name.sorted().get(0)));
      return String.join(" ", words);
    }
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
