package coref.model.features;

import coref.model.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * An attribute of which an entity may have many values, or the context, as hashed tokens.
 *
 * @param tokens distinct, sorted, and different from those of any other key
 */
public record Field(String key, Shape shape, long[] tokens) {
  /** How the tokens of one mention relate. */
  public enum Shape {
    /** One value and its parts, so that a value that is nearly the same shares some. */
    VALUE,
    /** Items that each stand alone. */
    LIST,
    /** The words of running text. */
    TEXT
  }

  private static final int MOST_PARTS = 8;
  private static final int MOST_ITEMS = 32;
  private static final int MOST_WORDS = 400;
  private static final int PHONE_DIGITS = 7;
  private static final Map<String, String> STREET_WORDS = WordList.labelled("street-words.txt");

  /** The words around a name. Its own words have been counted already. */
  static Field ofContext(String text, Name name) {
    List<String> words = Words.of(text, MOST_WORDS);
    words.removeIf(word -> word.length() == 1 || name.words().contains(word));
    return of("context", Shape.TEXT, words);
  }

  static Field ofAttribute(String key, String value) {
    if (key.equals("associates") || value.indexOf(';') >= 0) {
      return of(key, Shape.LIST, items(value));
    }
    List<String> parts =
        switch (key) {
          case "address" -> address(value);
          case "postcode" -> postcode(Words.joined(value));
          case "phone" -> phone(value);
          case "org" -> wholeAndWords(Name.ofCompany(value).words());
          case "email", "city", "region", "country", "birth_place" -> List.of(Words.joined(value));
          default -> wholeAndWords(Words.of(value, MOST_WORDS));
        };
    return of(key, parts.size() > Name.MOST_WORDS + 1 ? Shape.TEXT : Shape.VALUE, parts);
  }

  /** The token that stands for a text under a key. */
  public static long token(String key, String text) {
    return Hashes.of(key.hashCode(), Hashes.of(text));
  }

  private static Field of(String key, Shape shape, List<String> texts) {
    long[] tokens = new long[texts.size()];
    int count = 0;
    for (String text : texts) {
      if (!text.isEmpty()) {
        tokens[count++] = token(key, text);
      }
    }
    Arrays.sort(tokens, 0, count);
    int distinct = 0;
    for (int i = 0; i < count; i++) {
      if (i == 0 || tokens[i] != tokens[i - 1]) {
        tokens[distinct++] = tokens[i];
      }
    }
    // The lowest hashes: two long lists keep the same ones of the items that they share.
    int kept = shape == Shape.LIST ? Math.min(distinct, MOST_ITEMS) : distinct;
    return new Field(key, shape, Arrays.copyOf(tokens, kept));
  }

  /** Each item's words in alphabetical order and without initials, as items are mostly names. */
  private static List<String> items(String value) {
    List<String> items = new ArrayList<>();
    for (String item : value.replace("-", "").split(";", MOST_WORDS)) {
      List<String> words = Words.of(item, MOST_PARTS);
      if (words.stream().filter(word -> word.length() > 1).count() > 1) {
        words.removeIf(word -> word.length() == 1);
      }
      words.sort(null);
      items.add(String.join(" ", words));
    }
    return items;
  }

  private static List<String> wholeAndWords(List<String> words) {
    List<String> parts = new ArrayList<>(words);
    String whole = String.join("", words);
    parts.add(whole);
    if (words.size() == 1 && whole.length() >= 6) {
      // A typo leaves one half intact.
      parts.add(whole.substring(0, whole.length() / 2) + "-");
      parts.add("-" + whole.substring(whole.length() / 2));
    }
    return parts;
  }

  /** The words that name the street or the town, and each number with the word after it. */
  private static List<String> address(String value) {
    List<String> words = Words.of(value, 2 * MOST_PARTS);
    words.removeIf(STREET_WORDS::containsKey);
    List<String> parts = new ArrayList<>();
    for (int i = 0; i < words.size() && parts.size() < MOST_PARTS; i++) {
      String word = words.get(i);
      if (Words.hasDigit(word) && i + 1 < words.size()) {
        String next = words.get(i + 1);
        parts.add(word + " " + next.substring(0, Math.min(4, next.length())));
      } else {
        parts.add(word);
      }
    }
    return parts;
  }

  /** The code and its district. */
  private static List<String> postcode(String code) {
    return code.length() < 5 ? List.of(code) : List.of(code, code.substring(0, code.length() - 2));
  }

  /** The last digits, which do not depend on how the country and the area are written. */
  private static List<String> phone(String value) {
    String digits = Words.joined(value);
    return List.of(digits.substring(Math.max(0, digits.length() - PHONE_DIGITS)));
  }
}
