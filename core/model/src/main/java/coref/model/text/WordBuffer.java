package coref.model.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;

/**
 * The {@link WordNormalizer} of one text after another, side by side without spaces. Most words are
 * only hashed, and never become strings.
 */
public final class WordBuffer {
  private static final int MAX_WORD_LENGTH = 40;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** By ASCII character: itself in lower case if words are made of it, or else 0. */
  static final byte[] LOWER_CASE = new byte[128];

  static {
    for (char c : "0123456789abcdefghijklmnopqrstuvwxyz".toCharArray()) {
      LOWER_CASE[c] = (byte) c;
      LOWER_CASE[Character.toUpperCase(c)] = (byte) c;
    }
  }

  private byte[] characters;

  /** Where each word starts, and then where the last ends. */
  private int[] starts = new int[8];

  private int count;

  /** For texts of any length. */
  public WordBuffer() {
    this(64);
  }

  /** For one text of this length. */
  WordBuffer(int length) {
    characters = new byte[length];
  }

  /** An ASCII letter or digit in lower case. 0 for any other character. */
  static int lowerCase(char c) {
    return c < LOWER_CASE.length ? LOWER_CASE[c] : 0;
  }

  /** Reads the first {@code limit} words of a text. An apostrophe does not end a word. */
  public WordBuffer read(String text, int limit) {
    if (!readAscii(text, limit)) {
      readAscii(Transliteration.toLatin(text), limit);
    }
    return this;
  }

  /** Returns false if the text is not ASCII. */
  private boolean readAscii(String text, int limit) {
    if (characters.length < text.length()) {
      characters = new byte[text.length()];
    }
    byte[] out = characters;
    count = 0;
    int start = 0;
    int end = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= LOWER_CASE.length) {
        return false;
      } else if (LOWER_CASE[c] != 0) {
        out[end++] = LOWER_CASE[c];
      } else if (c != '\'' && c != '`' && end > start) {
        start = end = endWord(start, end);
        if (count == limit) {
          return true;
        }
      }
    }
    if (end > start) {
      endWord(start, end);
    }
    return true;
  }

  private int endWord(int start, int end) {
    if (++count == starts.length) {
      starts = Arrays.copyOf(starts, 4 * count);
    }
    starts[count] = Math.min(end, start + MAX_WORD_LENGTH);
    return starts[count];
  }

  public int count() {
    return count;
  }

  /** Where a word starts among the characters of all. */
  public int start(int word) {
    return starts[word];
  }

  public int length(int word) {
    return starts[word + 1] - starts[word];
  }

  /** How many characters all words have. */
  public int length() {
    return starts[count];
  }

  public String word(int word) {
    return new String(characters, starts[word], length(word), ISO_8859_1);
  }

  public String joined() {
    return new String(characters, 0, length(), ISO_8859_1);
  }

  public boolean hasDigit(int word) {
    for (int i = starts[word]; i < starts[word + 1]; i++) {
      if (characters[i] <= '9') {
        return true;
      }
    }
    return false;
  }

  public long hash(int word) {
    return hash(starts[word], starts[word + 1]);
  }

  /** Of some characters. Quick, and not to be used as random bits without mixing. */
  public long hash(int from, int to) {
    long hash = 0;
    for (int i = from; i < to; i++) {
      hash = (hash + characters[i]) * MULTIPLIER;
    }
    return hash;
  }

  /** The same hash, of a word that is a string. */
  public static long hash(String word) {
    long hash = 0;
    for (int i = 0; i < word.length(); i++) {
      hash = (hash + word.charAt(i)) * MULTIPLIER;
    }
    return hash;
  }
}
