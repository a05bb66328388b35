package coref.store.answers;

import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Hashes;
import coref.model.Mention;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the names that are like a given one. It lists names, not entities, so a name that a million
 * people share is no heavier here than any other.
 *
 * <p>A typo harms one end of one word. So a name is filed under an anchor, which is one of its
 * words, and the first or the last three letters of another: four rows for "maria okafor", of which
 * a query with a typo anywhere still knows one. A name of one word is anchored at each of its ends.
 * The key is, from the top: 30 bits of the anchor, which choose the shard; 1 for the end; 15 for
 * the letters; 17 of the name. A query is a few short scans on one shard for each of its words.
 *
 * <p>A row lists the names with that key: for each, its type, how many spellings of how many
 * entities have it, and its words without the anchor.
 */
final class Lexicon {
  static final Table TABLE = new Table(35, "lexicon", Table.Kind.PACKED);

  private static final int NAME_BITS = 17;
  private static final int LETTER_BITS = 5;
  private static final int LETTERS = 3;
  private static final int END_BIT = NAME_BITS + LETTERS * LETTER_BITS;
  private static final int ANCHOR_WORDS = 5;

  /** The most rows that one scan reads. Past it, near misses of a very common name go unseen. */
  private static final int SCAN_ROWS = 2048;

  /**
   * Where a name is filed, or a range of such places.
   *
   * @param omitted the word that these rows leave out, or ""
   * @param like a word like which the names sought have one, or "" for all names
   */
  record Place(String omitted, long first, long last, String like) {
    Place seeking(String word) {
      return new Place(omitted, first, last, word);
    }

    void writeTo(ByteWriter out) {
      out.string(omitted).fixed64(first).varint(last - first).string(like);
    }

    static Place readFrom(ByteReader in) {
      String omitted = in.string();
      long first = in.fixed64();
      return new Place(omitted, first, first + in.varint(), in.string());
    }
  }

  /** A name in a row. {@code rest} is its words but the omitted one, in order. */
  record Entry(Mention.Type type, long uses, String rest) {
    void writeTo(ByteWriter out) {
      out.signed(uses << 1 | TypeBit.of(type)).string(rest);
    }

    static Entry readFrom(ByteReader in) {
      long uses = in.signed();
      return new Entry(TypeBit.in(uses), uses >> 1, in.string());
    }

    SearchName name(Place place) {
      List<String> words = new ArrayList<>(4);
      for (int from = 0, to; from < rest.length(); from = to + 1) {
        to = rest.indexOf(' ', from);
        to = to < 0 ? rest.length() : to;
        words.add(rest.substring(from, to));
      }
      if (!place.omitted.isEmpty()) {
        words.add(place.omitted);
      }
      return new SearchName(words);
    }
  }

  /** Takes an entry and the key of its row. */
  interface Filer {
    void file(long key, Entry entry);
  }

  private Lexicon() {}

  /** The entries that count {@code uses} more of a name. */
  static void entries(SearchName name, Mention.Type type, int uses, Filer filer) {
    long nameBits = name.key(type) & ((1L << NAME_BITS) - 1);
    for (Place place : placesOf(name)) {
      List<String> rest = new ArrayList<>(name.words());
      rest.remove(place.omitted);
      filer.file(place.first | nameBits, new Entry(type, uses, new SearchName(rest).text()));
    }
  }

  private static Set<Place> placesOf(SearchName name) {
    Set<Place> places = new LinkedHashSet<>();
    List<String> words = name.majorWords();
    String first = words.get(0);
    String last = words.get(words.size() - 1);
    if (words.size() == 1) {
      places.add(byHead(first, name.initial(), LETTERS));
      addEnds(first, first.length(), name.initial(), places);
      return places;
    }
    places.add(byHead(first, last, LETTERS));
    places.add(byTail(first, last, LETTERS));
    places.add(byHead(last, first, LETTERS));
    places.add(byTail(last, first, LETTERS));
    for (String middle : words.subList(1, Math.min(words.size() - 1, ANCHOR_WORDS - 1))) {
      // The word that people leave out may be the first or the last.
      places.add(byHead(middle, first, LETTERS));
      places.add(byHead(middle, last, LETTERS));
    }
    return places;
  }

  /** Where to look for the names that are like this one. */
  static Set<Place> placesLike(SearchName name) {
    Set<Place> places = new LinkedHashSet<>();
    List<String> words = new ArrayList<>(name.majorWords());
    if (words.size() == 1) {
      addAlone(words.get(0), name.initial(), places);
      return places;
    }
    if (words.size() > ANCHOR_WORDS) {
      words.subList(ANCHOR_WORDS - 1, words.size() - 1).clear();
    }
    for (int anchor = 0; anchor < words.size(); anchor++) {
      for (int other = 0; other < words.size(); other++) {
        if (other != anchor) {
          addPair(words.get(anchor), words.get(other), places);
        }
      }
    }
    return places;
  }

  /** The head and the tail leave a letter between them, so that no typo touches both. */
  private static void addPair(String anchor, String other, Set<Place> places) {
    int head = Math.max(1, Math.min(LETTERS, (other.length() - 1) / 2));
    int tail = Math.max(1, Math.min(LETTERS, other.length() - 1 - head));
    places.add(byHead(anchor, other, head).seeking(other));
    places.add(byTail(anchor, other, tail).seeking(other));
    if (head > 1) {
      places.add(byHead(anchor, other.substring(0, 1), LETTERS));
    }
    if (SearchName.isMistypedMinor(other)) {
      places.add(byHead(anchor, "", LETTERS));
    }
  }

  private static void addAlone(String word, String initial, Set<Place> places) {
    places.add(byHead(word, initial, initial.length()));
    places.add(byHead(word, "", LETTERS));
    addEnds(word, word.length() - 1, initial, places);
    addEnds(word, word.length() + 1, initial, places);
  }

  /** Anchors at the ends of a word, as long as suits a word of {@code length} letters. */
  private static void addEnds(String word, int length, String initial, Set<Place> places) {
    int end = Math.min(word.length(), Math.max(1, Math.min(LETTERS, (length - 1) / 2)));
    places.add(place("", word.substring(0, end) + "…", 0, initial, LETTERS).seeking(word));
    places.add(
        place("", "…" + word.substring(word.length() - end), 0, initial, LETTERS).seeking(word));
  }

  private static Place byHead(String anchor, String other, int letters) {
    return place(anchor, anchor, 0, other, letters);
  }

  private static Place byTail(String anchor, String other, int letters) {
    return place(anchor, anchor, 1, new StringBuilder(other).reverse().toString(), letters);
  }

  /** The keys that agree with the first {@code letters} of a word. Past its end, a letter is 0. */
  private static Place place(String omitted, String anchor, long end, String word, int letters) {
    long first = (Sharding.key(Hashes.of(anchor)) & -(2L << END_BIT)) | end << END_BIT;
    int shift = END_BIT;
    for (int i = 0; i < letters; i++) {
      shift -= LETTER_BITS;
      first |= (i < word.length() ? word.charAt(i) % 31 + 1L : 0) << shift;
    }
    return new Place(omitted, first, first | ((1L << shift) - 1), "");
  }

  /** Adds an entry's uses to those of the same name in the row. */
  static void add(Shard shard, long key, Entry added) {
    ByteWriter out = new ByteWriter();
    long uses = added.uses;
    byte[] row = shard.get(TABLE, key);
    for (ByteReader in = new ByteReader(row == null ? Multiset.NO_PAYLOAD : row); in.hasMore(); ) {
      Entry entry = Entry.readFrom(in);
      if (entry.type == added.type && entry.rest.equals(added.rest)) {
        uses += entry.uses;
      } else {
        entry.writeTo(out);
      }
    }
    if (uses != 0) {
      new Entry(added.type, uses, added.rest).writeTo(out);
    }
    if (out.size() == 0) {
      shard.delete(TABLE, key);
    } else {
      shard.put(TABLE, key, out.toBytes());
    }
  }

  static void scan(Rows rows, Place place, Consumer<Entry> consumer) {
    int[] seen = {0};
    rows.scan(
        TABLE,
        place.first,
        place.last,
        (key, row) -> {
          for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
            Entry entry = Entry.readFrom(in);
            if (place.like.isEmpty() || SearchWords.hasWordLike(entry.rest, place.like)) {
              consumer.accept(entry);
            }
          }
          return ++seen[0] < SCAN_ROWS;
        });
  }
}
