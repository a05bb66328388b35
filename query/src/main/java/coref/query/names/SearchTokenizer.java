package coref.query.names;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Splits text into words without case, accents or script. The query index's rows depend on it, so
 * it stays apart from the model's normalisation, which may change with any model.
 *
 * <p>It asks ICU about characters, never the JVM, whose Unicode grows with each release. A mention
 * that is filed on one JVM has to be found under the same words when it is taken out on another.
 */
public final class SearchTokenizer {
  private static final int END_OF_LATIN = 0x250;
  private static final String APOSTROPHES = "'`‘’‛′ʹʺʻʼʽʾʿ";

  /** Persian writes the second, a half-space, where others type a space. */
  private static final String INVISIBLE_SPACES = "\u200b\u200c";

  private static final int CACHED_WORDS = 1 << 15;
  private static final int MAX_CACHED = 32;
  private static final Map<String, String> LATIN = new ConcurrentHashMap<>();

  /** Each letter or digit in lower case, and 0 for the other characters. */
  private static final char[] FOLDED_ASCII = new char[128];

  static {
    for (char c = 0; c < FOLDED_ASCII.length; c++) {
      FOLDED_ASCII[c] = Character.isLetterOrDigit(c) ? Character.toLowerCase(c) : 0;
    }
  }

  /** Loaded on first need, since that takes most of a second. */
  private static final class Icu {
    // BGN spells Cyrillic as passports and filings do: "Zhukov", where Any-Latin gives "Zukov".
    static final Transliterator TO_LATIN =
        Transliterator.getInstance("Russian-Latin/BGN; Any-Latin; Latin-ASCII");
  }

  private SearchTokenizer() {}

  /** The first of its {@link #readings}. */
  public static List<String> of(String text) {
    return readings(text).get(0);
  }

  /**
   * The ways to split it. Only a Chinese name with its surname set apart has two: as if it had no
   * space, and by syllables.
   */
  static List<List<String>> readings(String text) {
    if (isAscii(text)) {
      return List.of(split(text));
    }
    List<String> words = normalWords(text);
    if (words.size() == 2
        && words.stream().allMatch(SearchTokenizer::isHan)
        && String.join("", words).length() == 3) {
      // The surname is the shorter part.
      words.sort(Comparator.comparingInt(String::length));
      return List.of(inLatin(List.of(String.join("", words))), inLatin(words));
    }
    return List.of(inLatin(words));
  }

  private static List<String> normalWords(String text) {
    // Normalizing would make a space of an acute accent that stands alone.
    return split(Normalizer2.getNFKCInstance().normalize(text.replace('´', '\'')));
  }

  private static List<String> inLatin(List<String> normalWords) {
    List<String> words = new ArrayList<>();
    for (String word : normalWords) {
      if (isAscii(word)) {
        words.add(word);
      } else {
        words.addAll(split(latin(word)));
      }
    }
    return words;
  }

  /** The words run together. Most attribute values take the short way, which makes no words. */
  public static String joined(String text) {
    char[] letters = new char[text.length()];
    int length = 0;
    for (int i = 0; i < letters.length; i++) {
      char c = text.charAt(i);
      if (c >= FOLDED_ASCII.length) {
        return String.join("", inLatin(normalWords(text)));
      }
      letters[length] = FOLDED_ASCII[c];
      length += FOLDED_ASCII[c] == 0 ? 0 : 1;
    }
    return new String(letters, 0, length);
  }

  /** The same without transliteration, in time that is linear in the length. */
  public static String joinedInOwnScript(String text) {
    StringBuilder letters = new StringBuilder();
    for (int c : text.codePoints().toArray()) {
      String parts = Normalizer2.getNFDInstance().getDecomposition(c);
      (parts == null ? Character.toString(c) : parts)
          .codePoints()
          .filter(part -> UCharacter.isLetterOrDigit(part) && !isSilent(part))
          .forEach(part -> letters.appendCodePoint(UCharacter.foldCase(part, true)));
    }
    return letters.toString();
  }

  /**
   * Runs of letters and digits, in lower case. An apostrophe or an invisible character does not end
   * one.
   */
  private static List<String> split(String text) {
    List<String> words = new ArrayList<>();
    char[] word = new char[2 * text.length()];
    int length = 0;
    for (int i = 0, c; i < text.length(); i += Character.charCount(c)) {
      c = text.codePointAt(i);
      if (c < 128 && FOLDED_ASCII[c] != 0) {
        word[length++] = FOLDED_ASCII[c];
      } else if (c >= 128 && !isSilent(c) && (UCharacter.isLetterOrDigit(c) || isMark(c))) {
        length += Character.toChars(UCharacter.toLowerCase(c), word, length);
      } else if (length > 0 && !isSilent(c)) {
        words.add(new String(word, 0, length));
        length = 0;
      }
    }
    if (length > 0) {
      words.add(new String(word, 0, length));
    }
    return words;
  }

  private static boolean isSilent(int c) {
    return APOSTROPHES.indexOf(c) >= 0
        || (INVISIBLE_SPACES.indexOf(c) < 0 && UCharacter.getType(c) == UCharacterCategory.FORMAT);
  }

  private static boolean isHan(String word) {
    return word.chars().allMatch(c -> UScript.getScript(c) == UScript.HAN);
  }

  private static boolean isMark(int c) {
    int type = UCharacter.getType(c);
    return type == UCharacterCategory.NON_SPACING_MARK
        || type == UCharacterCategory.COMBINING_SPACING_MARK;
  }

  /**
   * Transliterating takes a tenth of a millisecond, so it is remembered. Where letters do not
   * depend on their neighbours it is done one by one, since words are far more than letters.
   */
  private static String latin(String word) {
    boolean han = isHan(word);
    if (!han && word.chars().anyMatch(c -> c >= END_OF_LATIN)) {
      return cached(word);
    }
    StringBuilder latin = new StringBuilder();
    for (int i = 0; i < word.length(); i++) {
      // Three characters are a surname and a given name, which pinyin writes as "Deng Xiaolan".
      latin.append(han && !(word.length() == 3 && i == 2) ? " " : "");
      latin.append(word.charAt(i) < 128 ? word.charAt(i) : cached(word.substring(i, i + 1)));
    }
    return latin.toString();
  }

  private static String cached(String word) {
    String latin = LATIN.get(word);
    if (latin == null) {
      latin = withoutAccents(word);
      if (!isAscii(latin)) {
        latin = Icu.TO_LATIN.transliterate(withoutOptionalMarks(word)).replace("·", "");
      }
      if (LATIN.size() >= CACHED_WORDS) {
        LATIN.clear();
      }
      if (word.length() <= MAX_CACHED) {
        LATIN.put(word, latin);
      }
    }
    return latin;
  }

  private static String withoutAccents(String word) {
    StringBuilder bare = new StringBuilder();
    Normalizer2.getNFDInstance()
        .normalize(word)
        .codePoints()
        .filter(c -> UCharacter.getType(c) != UCharacterCategory.NON_SPACING_MARK)
        .forEach(bare::appendCodePoint);
    return bare.toString();
  }

  /** Others make another letter, as in "й", or are a vowel that is always written. */
  private static String withoutOptionalMarks(String word) {
    String apart = Normalizer2.getNFDInstance().normalize(word);
    return Normalizer2.getNFCInstance()
        .normalize(
            switch (UScript.getScript(word.codePointAt(0))) {
              case UScript.ARABIC, UScript.HEBREW, UScript.GREEK -> withoutAccents(word);
              case UScript.CYRILLIC -> apart.replace("\u0300", "").replace("\u0301", "");
              default -> apart;
            });
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 127) {
        return false;
      }
    }
    return true;
  }

  /** Whether the word, or one a typo away, is among words with spaces between them. */
  public static boolean hasWordLike(String words, String word) {
    // A typo changes at most two letters of the set of a word's letters: a cheap first test.
    int wanted = 0;
    for (int i = 0; i < word.length(); i++) {
      wanted |= 1 << word.charAt(i);
    }
    int letters = 0;
    for (int from = 0, at = 0; at <= words.length(); at++) {
      if (at < words.length() && words.charAt(at) != ' ') {
        letters |= 1 << words.charAt(at);
        continue;
      }
      if (Integer.bitCount(letters ^ wanted) <= 2) {
        String found = words.substring(from, at);
        if (found.equals(word) || oneTypoApart(found, word)) {
          return true;
        }
      }
      from = at + 1;
      letters = 0;
    }
    return false;
  }

  /** Whether two words differ by one wrong, missing or extra letter, or one swap of neighbours. */
  public static boolean oneTypoApart(String a, String b) {
    if (a.length() < b.length()) {
      return oneTypoApart(b, a);
    }
    if (a.length() > b.length() + 1) {
      return false;
    }
    int same = 0;
    while (same < b.length() && a.charAt(same) == b.charAt(same)) {
      same++;
    }
    int rest = b.length() - same;
    if (a.length() > b.length()) {
      return a.regionMatches(same + 1, b, same, rest);
    }
    if (rest == 0) {
      return false;
    }
    return a.regionMatches(same + 1, b, same + 1, rest - 1)
        || (a.charAt(same) == b.charAt(same + 1)
            && a.charAt(same + 1) == b.charAt(same)
            && a.regionMatches(same + 2, b, same + 2, rest - 2));
  }
}
