package coref.model.features;

import coref.model.Hashes;
import coref.model.features.Field.Shape;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Arrays;

/** Turns the attributes and the context of one mention into {@link Field}s. */
final class FieldReader {
  private static final int MOST_PARTS = 8; static final boolean ONE = Boolean.getBoolean("one"); static final int CO = Integer.getInteger("co", 0); static final int MID = Integer.getInteger("mid", 0); static final int PC = Integer.getInteger("pc", 0); static final int RUN = Integer.getInteger("run", 0);
  private static final int MOST_ITEMS = 32;
  private static final int PHONE_DIGITS = 7;

  /** Added to a hash, so that a value's halves are neither each other nor words. */
  private static final long FIRST_HALF = 1;

  private static final long SECOND_HALF = 2;

  private static final LongSet STREET_WORDS =
      LongOpenHashSet.toSet(
          WordList.labelled("street-words.txt").keySet().stream().mapToLong(WordBuffer::hash));

  private final WordBuffer words = new WordBuffer();

  /** The hashes of the parts of the field that is being read, odd if {@link Field#isWhole}. */
  private long[] parts = new long[16];

  private int count;

  /** The words around a name. Its own words have been counted already. */
  Field context(String text, Name name) {
    long[] own = new long[name.words().size()];
    for (int i = 0; i < own.length; i++) {
      own[i] = WordBuffer.hash(name.words().get(i));
    }
    words.read(text, Words.MOST_IN_TEXT);
    for (int i = 0; i < words.count(); i++) {
      long hash = words.hash(i);
      if (PC > 0 && isPostcode(i)) { addWhole(words.hash(words.start(i), words.start(i + 2))); i++; continue; }
      if (RUN > 0 && i + 1 < words.count() && words.isCapitalized(i) && words.isCapitalized(i + 1) && (i == 0 || !words.isCapitalized(i - 1)) && !contains(own, own.length, hash)) { addWhole(pair(i)); }
      if (words.length(i) > 1 && !contains(own, own.length, hash)) {
        addPart(hash);
      }
    }
    return finish("context", Shape.TEXT);
  }

  Field attribute(String key, String value) {
    if (key.equals("associates") || value.indexOf(';') >= 0) {
      addItems(value.replace("-", ""), key.equals("associates"));
      return finish(key, Shape.LIST);
    }
    switch (key) {
      case "address" -> addAddress(value);
      case "postcode" -> addPostcode(value);
      case "phone" -> addEnd(value, PHONE_DIGITS);
      case "email", "city", "region", "country", "birth_place" -> addEnd(value, Integer.MAX_VALUE);
      case "org" -> { addWholeAndWords(String.join(" ", Name.ofCompany(value).words())); if (CO >= 2 && words.count() > 1) { count -= CO == 3 ? 1 : 0; addLeading(); } }
      default -> addWholeAndWords(value);
    }
    return finish(key, count > Name.MOST_WORDS + 1 ? Shape.TEXT : Shape.VALUE);
  }

  /** Each item's words in any order and without initials, as items are mostly names. */
  private void addItems(String list, boolean names) {
    for (int from = 0, to; from < list.length() && count < Words.MOST_IN_TEXT; from = to + 1) {
      to = list.indexOf(';', from);
      to = to < 0 ? list.length() : to;
      String item = list.substring(from, to);
      words.read(item, MOST_PARTS);
      if (names && CO > 0 && words.count() > 1 && Name.isForm(words.word(words.count() - 1))) {
        List<String> company = Name.ofCompany(item).words();
        if (CO == 1) { addWholeAndWords(String.join(" ", company)); } else { words.read(String.join(" ", company), MOST_PARTS); addLeading(); }
        continue;
      }
      if (names && MID > 0 && words.count() > (MID == 3 ? 1 : 2)) {
        if (MID == 2 && words.length(0) > 1 && words.length(1) > 1 && item.indexOf(44) < 0) { addWhole(pair(0)); } List<String> person = Name.ofPerson(item).words();
        if (person.size() > 1 && person.get(0).length() > 1) {
          addWhole(Hashes.of(0, WordBuffer.hash(MID == 3 ? Nicknames.formal(person.get(0)) : person.get(0))) + Hashes.of(0, WordBuffer.hash(person.get(person.size() - 1))));
          continue;
        }
      }
      long all = 0;
      long spelled = 0;
      int longWords = 0;
      for (int i = 0; i < words.count(); i++) {
        long hash = Hashes.of(0, words.hash(i));
        all += hash;
        spelled += words.length(i) > 1 ? hash : 0;
        longWords += words.length(i) > 1 ? 1 : 0;
      }
      if (words.count() == 1) {
        addPart(words.hash(0)); // As a list of that one item, which has no semicolon, would give.
      } else if (words.count() > 1) {
        addWhole(longWords > 1 ? spelled : all);
      }
    }
  }

  private void addLeading() {
    if (words.count() == 1) { addPart(words.hash(0)); } else if (words.count() > 1) { addWhole(pair(0)); }
  }
  private long pair(int first) { return Hashes.of(0, words.hash(first)) + Hashes.of(0, words.hash(first + 1)); }
  private boolean isPostcode(int i) { return i + 1 < words.count() && words.length(i + 1) == 3 && words.length(i) <= 4 && words.hasDigit(i) && words.hasDigit(i + 1); }

  private void addWholeAndWords(String value) {
    words.read(value, Words.MOST_IN_TEXT);
    for (int i = 0; i < words.count(); i++) {
      addPart(words.hash(i));
    }
    int length = words.length();
    if (words.count() > 1) {
      addWhole(words.hash(0, length));
    } else if (length >= 6) {
      // A typo leaves one half intact.
      addPart(words.hash(0, length / 2) + FIRST_HALF);
      addPart(words.hash(length / 2, length) + SECOND_HALF);
    }
  }

  /** The words that name the street or the town, and each number with the word after it. */
  private void addAddress(String value) {
    words.read(value, 2 * MOST_PARTS);
    boolean afterNumber = false;
    for (int i = 0; i < words.count(); i++) {
      long hash = words.hash(i);
      if (STREET_WORDS.contains(hash)) {
        continue;
      }
      if (PC > 0 && i > 1 && count < MOST_PARTS && isPostcode(i)) {
        addWhole(words.hash(words.start(i), words.start(i + 2))); i++; afterNumber = false; continue;
      }
      if (afterNumber) {
        long beginning = words.hash(words.start(i), words.start(i) + Math.min(4, words.length(i)));
        parts[count - 1] = Hashes.of(parts[count - 1], beginning) | 1;
      }
      if (count == MOST_PARTS) {
        return;
      }
      addPart(hash);
      afterNumber = words.hasDigit(i);
    }
  }

  /** The code and its district. */
  private void addPostcode(String value) {
    addEnd(value, Integer.MAX_VALUE);
    if (words.length() >= 5) {
      addPart(words.hash(0, words.length() - 2));
    }
  }

  /** The last characters. A phone's do not depend on how the country and the area are written. */
  private void addEnd(String value, int characters) {
    int length = words.read(value, Words.MOST_JOINED).length();
    if (length > 0) {
      if (ONE && words.count() == 1 && length <= characters) { addPart(words.hash(0)); } else { addWhole(words.hash(Math.max(0, length - characters), length)); }
    }
  }

  private void addPart(long hash) {
    add(hash << 1);
  }

  private void addWhole(long hash) {
    add(hash << 1 | 1);
  }

  private void add(long part) {
    if (count == parts.length) {
      parts = Arrays.copyOf(parts, 4 * count);
    }
    parts[count++] = part;
  }

  private Field finish(String key, Shape shape) {
    int distinct = 0;
    for (int i = 0; i < count; i++) {
      long token = Field.token(key, parts[i] >>> 1, (parts[i] & 1) == 1);
      if (!contains(parts, distinct, token)) {
        parts[distinct++] = token;
      }
    }
    count = 0;
    if (shape == Shape.LIST && distinct > MOST_ITEMS) {
      // The lowest hashes: two long lists keep the same ones of the items that they share.
      Arrays.sort(parts, 0, distinct);
      distinct = MOST_ITEMS;
    }
    return new Field(key, shape, Arrays.copyOf(parts, distinct));
  }

  static boolean contains(long[] hashes, int length, long hash) {
    for (int i = 0; i < length; i++) {
      if (hashes[i] == hash) {
        return true;
      }
    }
    return false;
  }
}
