package coref.store.answers;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Splits text into words without case, accents or script. The directory's rows depend on it, so it
 * stays apart from the model's normalisation, which may change with any model.
 *
 * <p>It asks ICU about characters, never the JVM, whose Unicode grows with each release. A mention
 * that is filed on one JVM has to be found under the same words when it is taken out on another.
 */
final class SearchWords {
  /** A hash of the words of many texts, which a test works out. It changes when they do. */
  static final long FINGERPRINT = 508146568620227220L;

  private static final int CACHED_WORDS = 1 << 15;
  private static final int LONGEST_CACHED = 32;
  private static final Map<String, String> LATIN = new ConcurrentHashMap<>();

  /** Loaded on first need, since that takes most of a second. */
  private static final class Icu {
    // BGN spells Cyrillic as passports and filings do: "Zhukov", where Any-Latin gives "Zukov".
    static final Transliterator TO_LATIN =
        Transliterator.getInstance("Russian-Latin/BGN; Any-Latin; Latin-ASCII");
  }

  private SearchWords() {}

  static List<String> of(String text) {
    List<String> words = new ArrayList<>();
    for (String word :
        split(isAscii(text) ? text : Normalizer2.getNFKCInstance().normalize(text))) {
      if (isAscii(word)) {
        words.add(word);
      } else {
        words.addAll(split(latin(word)));
      }
    }
    return words;
  }

  /** The words run together. Most attribute values take the short way, which makes no words. */
  static String joined(String text) {
    if (!isAscii(text)) {
      return String.join("", of(text));
    }
    char[] letters = new char[text.length()];
    int length = 0;
    for (int i = 0; i < letters.length; i++) {
      char c = text.charAt(i);
      if (Character.isLetterOrDigit(c)) {
        letters[length++] = Character.toLowerCase(c);
      }
    }
    return new String(letters, 0, length);
  }

  /** Runs of letters and digits, in lower case. An apostrophe does not end one. */
  private static List<String> split(String text) {
    List<String> words = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    for (int i = 0; i < text.length(); ) {
      int c = text.codePointAt(i);
      i += Character.charCount(c);
      if (isApostrophe(c)) {
        continue;
      }
      if (UCharacter.isLetterOrDigit(c) || isMark(c)) {
        word.appendCodePoint(UCharacter.toLowerCase(c));
      } else if (!word.isEmpty()) {
        words.add(word.toString());
        word.setLength(0);
      }
    }
    if (!word.isEmpty()) {
      words.add(word.toString());
    }
    return words;
  }

  private static boolean isApostrophe(int c) {
    return c == '\'' || c == '’' || (c >= 'ʹ' && c <= 'ʿ');
  }

  private static boolean isMark(int c) {
    int type = UCharacter.getType(c);
    return type == UCharacterCategory.NON_SPACING_MARK
        || type == UCharacterCategory.COMBINING_SPACING_MARK;
  }

  private static String latin(String word) {
    String latin = LATIN.get(word);
    if (latin == null) {
      latin = withoutAccents(word);
      if (!isAscii(latin)) {
        latin = Icu.TO_LATIN.transliterate(word).replace("·", "");
      }
      if (word.codePointCount(0, word.length()) == 3
          && word.codePoints().allMatch(c -> UScript.getScript(c) == UScript.HAN)) {
        // A surname and a given name, which pinyin writes as one word: "Deng Xiaolan".
        latin = latin.replaceFirst(" (\\w+)$", "$1");
      }
      if (LATIN.size() >= CACHED_WORDS) {
        LATIN.clear();
      }
      if (word.length() <= LONGEST_CACHED) {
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

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 127) {
        return false;
      }
    }
    return true;
  }

  /** Whether the word, or one a typo away, is among words with spaces between them. */
  static boolean hasWordLike(String words, String word) {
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

  /** Whether one wrong, missing or extra letter, or one swap of neighbours, parts two words. */
  static boolean oneTypoApart(String a, String b) {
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
