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
final class Scripts {
  private static final Map<Integer, String> SPELLINGS =
      // ICU would spell these as at the start of a word, and they are mostly elsewhere.
      new ConcurrentHashMap<>(Map.of((int) 'е', "e", (int) 'ё', "e", (int) 'ة', "a"));
  private static final int FIRST_NON_LATIN = 0x370;

  /** As in Unicode's stream-safe format: no language puts more marks on one letter. */
  private static final int MOST_MARKS = 30;

  private Scripts() {}

  /** Loading a transliterator takes a while, so each waits until a text needs it. */
  private static final class Accents {
    static final Transliterator RULES = Transliterator.getInstance("Latin-ASCII");
  }

  private static final class Others {
    static final Transliterator RULES =
        Transliterator.getInstance("Russian-Latin/BGN; Any-Latin; Latin-ASCII");
  }

  static String toLatin(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= 0x80) {
        StringBuilder latin = new StringBuilder();
        Normalizer2.getNFKCCasefoldInstance()
            .normalize(withoutPiles(text))
            .codePoints()
            .forEach(c -> latin.append(SPELLINGS.computeIfAbsent(c, Scripts::spell)));
        return latin.toString();
      }
    }
    return text;
  }

  /** Normalizing sorts the marks of each letter, which takes minutes for a megabyte of them. */
  static CharSequence withoutPiles(String text) {
    Normalizer2 rules = Normalizer2.getNFKCCasefoldInstance();
    StringBuilder kept = new StringBuilder(text.length());
    for (int i = 0, marks = 0, c; i < text.length(); i += Character.charCount(c)) {
      c = text.codePointAt(i);
      marks = rules.hasBoundaryBefore(c) ? 0 : marks + 1;
      if (marks <= MOST_MARKS) {
        kept.appendCodePoint(c);
      }
    }
    return kept;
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
    if (codePoint < 0x80) {
      return original;
    }
    String latin =
        (codePoint < FIRST_NON_LATIN ? Accents.RULES : Others.RULES).transliterate(original);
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
