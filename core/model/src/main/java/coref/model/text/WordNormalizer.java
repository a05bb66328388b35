package coref.model.text;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Words of lower-case Latin letters and digits, which is all that the model ever compares. */
public final class WordNormalizer {
  /** A short text has no more words than this. */
  public static final int MAX_JOINED = 12;

  /** Further words of a text are ignored. */
  public static final int MAX_IN_TEXT = 400;

  /** For a to z: letters that transliterations and clerks confuse share a sound. 0 is silent. */
  private static final String PHONETIC_CLASSES = "0bkt0fk00kklmn0bkrst0f0s0s";

  private WordNormalizer() {}

  /** The first {@code limit} words of a text. An apostrophe does not end a word. */
  public static List<String> of(String text, int limit) {
    WordBuffer buffer = new WordBuffer(text.length()).read(text, limit);
    List<String> words = new ArrayList<>(buffer.count());
    for (int i = 0; i < buffer.count(); i++) {
      words.add(buffer.word(i));
    }
    return words;
  }

  /** The letters and digits of a short text, run together. */
  public static String joined(String text) {
    return new WordBuffer(text.length()).read(text, MAX_JOINED).joined();
  }

  /** The same of a text of any length, however long its words are. */
  public static String allJoined(String text) {
    byte[] letters = new byte[text.length()];
    int length = 0;
    for (int i = 0; i < letters.length; i++) {
      char c = text.charAt(i);
      if (c >= 0x80) {
        return allJoined(Transliteration.toLatin(text));
      }
      letters[length] = WordBuffer.LOWER_CASE[c];
      length += letters[length] == 0 ? 0 : 1;
    }
    return new String(letters, 0, length, StandardCharsets.ISO_8859_1);
  }

  /**
   * A code for a word's consonants, alike for Muhammad, Mohammed and the Arabic "mhmd". Unlike
   * Soundex it keeps digits and a long word's end, so it still divides billions of names.
   */
  public static long phoneticCode(String word) {
    long code = 0;
    char last = '0';
    for (int i = 0; i < word.length(); i++) {
      char c = word.charAt(i);
      char sound = isDigit(c) ? (char) (c - '0' + 'A') : PHONETIC_CLASSES.charAt(c - 'a');
      if (c == 'x' && i > 0 && last != 'k') {
        code = code * 131 + 'k';
      } else if (c == 'p' && word.startsWith("h", i + 1)) {
        sound = 'f';
      }
      if (sound != '0' && (sound != last || isDigit(c))) {
        code = code * 131 + sound;
      }
      last = sound;
    }
    return code;
  }

  /** Other letters stay, since the JVM's tables for them differ between versions. */
  public static String withAsciiInLowerCase(String text) {
    char[] characters = text.toCharArray();
    for (int i = 0; i < characters.length; i++) {
      int lower = WordBuffer.lowerCase(characters[i]);
      characters[i] = lower == 0 ? characters[i] : (char) lower;
    }
    return new String(characters);
  }

  /** True only of a text that has a word. */
  public static boolean hasAsciiLetterOrDigit(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (WordBuffer.lowerCase(text.charAt(i)) != 0) {
        return true;
      }
    }
    return false;
  }

  public static boolean hasDigit(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (isDigit(word.charAt(i))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has nothing else. */
  public static boolean isDigits(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (!isDigit(word.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  public static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
