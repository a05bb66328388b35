package coref.model.features;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Spells any script in Latin letters. ICU does it one code point at a time, so that its answers can
 * be remembered: a whole string takes it tens of microseconds. ICU's tables, unlike the JVM's, are
 * the same wherever this runs.
 */
final class Transliteration {
  private static final Map<Integer, String> SPELLINGS =
      // ICU would spell these as at the start of a word, and they are mostly elsewhere.
      new ConcurrentHashMap<>(Map.of((int) 'е', "e", (int) 'ё', "e", (int) 'ة', "a"));
  private static final int FIRST_MARK = 0x300;
  private static final int FIRST_NON_LATIN = 0x370;

  /** The spellings of the characters before the marks, which do not depend on their neighbours. */
  private static final String[] ACCENTED = new String[FIRST_MARK];

  /** As in Unicode's stream-safe format: no language puts more marks on one letter. */
  private static final int MAX_MARKS = 30;

  private Transliteration() {}

  /** Loading a transliterator takes a while, so each waits until a text needs it. */
  private static final class AccentTransliterator {
    static final Transliterator RULES = Transliterator.getInstance("Latin-ASCII");
  }

  private static final class ScriptTransliterator {
    static final Transliterator RULES =
        Transliterator.getInstance("Russian-Latin/BGN; Any-Latin; Latin-ASCII");
  }

  /** The text in ASCII. */
  static String toLatin(String text) {
    StringBuilder latin = new StringBuilder(text.length() + 8);
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= FIRST_MARK) {
        return normalizeAndSpell(text);
      } else if (c < 0x80) {
        latin.append(c);
      } else {
        ACCENTED[c] = ACCENTED[c] != null ? ACCENTED[c] : normalizeAndSpell(String.valueOf(c));
        latin.append(ACCENTED[c]);
      }
    }
    return latin.toString();
  }

  private static String normalizeAndSpell(String text) {
    String normal = Normalizer2.getNFKCCasefoldInstance().normalize(withoutExcessMarks(text));
    StringBuilder latin = new StringBuilder();
    for (int i = 0, c; i < normal.length(); i += Character.charCount(c)) {
      c = normal.codePointAt(i);
      if (c < 0x80) {
        latin.append((char) c);
      } else {
        latin.append(SPELLINGS.computeIfAbsent(c, Transliteration::spell));
      }
    }
    return latin.toString();
  }

  /** Normalizing sorts the marks of each letter, which takes minutes for a megabyte of them. */
  static CharSequence withoutExcessMarks(String text) {
    Normalizer2 rules = Normalizer2.getNFKCCasefoldInstance();
    StringBuilder kept = new StringBuilder(text.length());
    for (int i = 0, marks = 0, c; i < text.length(); i += Character.charCount(c)) {
      c = text.codePointAt(i);
      marks = rules.hasBoundaryBefore(c) ? 0 : marks + 1;
      if (marks <= MAX_MARKS) {
        kept.appendCodePoint(c);
      }
    }
    return kept;
  }

  /** Whether it begins in the Arabic script. */
  static boolean isArabic(String text) {
    return !text.isEmpty()
        && text.charAt(0) >= FIRST_NON_LATIN
        && UScript.getScript(text.charAt(0)) == UScript.ARABIC;
  }

  /** By ICU's tables: the JVM's own differ from one version to the next. */
  static boolean isLowerCase(char c) {
    return c < 0x80 ? c >= 'a' && c <= 'z' : UCharacter.isULowercase(c);
  }

  static boolean isUpperCase(char c) {
    return c < 0x80 ? c >= 'A' && c <= 'Z' : UCharacter.isUUppercase(c);
  }

  /** Whether this is a script of syllables, written without spaces and family name first. */
  static boolean isSyllable(int codePoint) {
    if (codePoint < FIRST_NON_LATIN) {
      return false;
    }
    int script = UScript.getScript(codePoint);
    return script == UScript.HAN || script == UScript.HANGUL;
  }

  private static synchronized String spell(int codePoint) {
    String original = Character.toString(codePoint);
    String latin =
        (codePoint < FIRST_NON_LATIN ? AccentTransliterator.RULES : ScriptTransliterator.RULES)
            .transliterate(original);
    String ascii = latin.replaceAll("[^\\x00-\\x7f]", "");
    if (!UCharacter.isLetterOrDigit(codePoint)) {
      return ascii;
    }
    if (latin.equals(original) && codePoint >= FIRST_NON_LATIN) {
      // No spelling is known. The letter's number keeps different names different.
      return Integer.toString(codePoint, 36);
    }
    String letters = ascii.replaceAll("[^a-zA-Z0-9]", "");
    return isSyllable(codePoint) ? " " + letters + " " : letters;
  }
}
