package coref.query.index;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.text.EditDistance;
import coref.query.names.SearchName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * An <i>anchor</i>: what names are indexed under in the {@link FuzzyNameIndex}. It chooses the
 * shard. {@link NameAnchors} says which anchors a name has, and where a search looks.
 *
 * <p>Under an anchor, names are sorted by their <i>place</i>. Under a word, that is the first four
 * letters of a <i>partner</i>, which is another of the name's words, or an initial.
 *
 * <p>A key is, from the top: 25 bits of the anchor; 20 for the place; and 18 bits of the name, with
 * its type. Names with the same key share its row.
 *
 * <p>One name in a hundred may have a word such as "services", which is more than one shard of a
 * large cluster can hold. There an anchor is divided into several parts by a hash of the place, so
 * the parts share the probes for typos among them.
 *
 * @param text a word; or with a "…" in it the ends of words, or after "…~" consonants
 * @param part from 0 to one less than {@code parts}
 */
public record NameIndexKey(String text, int part, int parts) {
  private static final int LETTER_BITS = 5;
  static final int LETTERS = 4;
  private static final int NAME_BITS = 18;
  private static final int LAST_LETTER = (1 << LETTER_BITS) - 1;
  static final int LAST_PREFIX = (1 << (LETTERS * LETTER_BITS)) - 1;
  private static final long NAME = (1L << NAME_BITS) - 1;
  private static final long PREFIX_MASK = (long) LAST_PREFIX << NAME_BITS;
  static final String SOUND = "…~";

  /**
   * The places from {@code first} to {@code last}.
   *
   * @param like the names sought have a word like one of these, unless there is none. A word is
   *     like its initial
   */
  record PrefixRange(int first, int last, List<String> like) {
    static PrefixRange at(int place) {
      return new PrefixRange(place, place, List.of());
    }

    static PrefixRange everywhere(List<String> like) {
      return new PrefixRange(0, LAST_PREFIX, like);
    }

    /** A test of a row's bytes that spares decoding most of those that would not be accepted. */
    Predicate<byte[]> rowFilter() {
      int[] wanted = new int[like.size()];
      for (int i = 0; i < wanted.length; i++) {
        if (like.get(i).length() == 1) {
          return row -> true;
        }
        wanted[i] = lettersOf(like.get(i));
      }
      return row -> wanted.length == 0 || mayHaveWordLike(row, wanted);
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

  private static boolean mayHaveWordLike(byte[] row, int[] wanted) {
    int letters = 0;
    for (int at = 0; at <= row.length; at++) {
      int next = at < row.length ? row[at] : ' ';
      if (next > ' ') {
        letters |= 1 << next;
        continue;
      }
      for (int word : wanted) {
        if (next < 0 || Integer.bitCount(letters ^ word) <= 2) {
          return true;
        }
      }
      letters = 0;
    }
    return false;
  }

  /** Whether the word, or one a typo away, is among words with spaces between them. */
  private static boolean hasWordLike(String words, String word) {
    if (word.length() == 1) {
      return words.startsWith(word) || words.contains(" " + word);
    }
    int wanted = lettersOf(word);
    int letters = 0;
    for (int from = 0, at = 0; at <= words.length(); at++) {
      if (at < words.length() && words.charAt(at) != ' ') {
        letters |= 1 << words.charAt(at);
        continue;
      }
      if (Integer.bitCount(letters ^ wanted) <= 2
          && EditDistance.between(words.substring(from, at), word, 1) <= 1) {
        return true;
      }
      from = at + 1;
      letters = 0;
    }
    return false;
  }

  public static List<NameIndexKey> allParts(String text, Sharding sharding) {
    return IntStream.range(0, sharding.keyParts())
        .mapToObj(part -> new NameIndexKey(text, part, sharding.keyParts()))
        .toList();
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

  public ByteWriter writeTo(ByteWriter out) {
    return out.string(text).varint(part).varint(parts);
  }

  public static NameIndexKey readFrom(ByteReader in) {
    return new NameIndexKey(in.string(), in.count(), in.count());
  }

  boolean isWord() {
    return text.indexOf('…') < 0;
  }

  public boolean isPairOfEnds() {
    return !isWord() && !isSound() && text.indexOf(' ') >= 0;
  }

  boolean isSoundOfPair() {
    return isSound() && text.indexOf(' ') >= 0;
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
  static PrefixRange range(int place, int letters, List<String> like) {
    int free = (1 << ((LETTERS - letters) * LETTER_BITS)) - 1;
    return new PrefixRange(place & ~free, place | free, like);
  }

  /** Past the end of a word, a letter is 0. */
  static int byHead(String word) {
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
