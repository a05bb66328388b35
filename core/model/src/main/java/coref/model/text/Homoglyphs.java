package coref.model.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.SpoofChecker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes a word of mixed scripts in one. A Latin "p" within a Cyrillic word looks like the letter
 * for "r", and would be transliterated as another sound. Which letters look alike is ICU's table of
 * confusables (UTS 39).
 */
public final class Homoglyphs {
  private static final int FIRST_GREEK = 0x370;
  private static final int END_OF_CYRILLIC = 0x460;

  /** So many characters on either side of a word tell its script, if its own letters do not. */
  private static final int REACH = 32;

  private Homoglyphs() {}

  /** Loaded only once a text mixes scripts. */
  private static final class Tables {
    static final Alphabets CYRILLIC = Alphabets.of(0x400, END_OF_CYRILLIC);
    static final Alphabets GREEK = Alphabets.of(0x391, 0x3ca);
  }

  /** The letters of Latin and of one other script that look alike, in both directions. */
  private record Alphabets(Map<Character, Character> toLatin, Map<Character, Character> fromLatin) {
    static Alphabets of(int first, int end) {
      SpoofChecker confusables = new SpoofChecker.Builder().build();
      Map<List<Object>, Character> latin = new HashMap<>();
      for (char c = 'A'; c <= 'ÿ'; c++) {
        if (isLatin(c)) {
          latin.putIfAbsent(look(c, confusables), c);
        }
      }
      Alphabets alphabets = new Alphabets(new HashMap<>(), new HashMap<>());
      for (char c = (char) first; c < end; c++) {
        Character twin = latin.get(look(c, confusables));
        if (twin != null) {
          alphabets.toLatin.put(c, twin);
          alphabets.fromLatin.putIfAbsent(twin, c);
        }
      }
      return alphabets;
    }

    /** With its case, since "I" and "l" have one skeleton. */
    private static List<Object> look(char c, SpoofChecker confusables) {
      return List.of(confusables.getSkeleton(String.valueOf(c)), UCharacter.isUUppercase(c));
    }

    /** How many more of the letters can only be Latin than can only be of the other script. */
    int latinLead(char[] text, int from, int to) {
      int lead = 0;
      for (int i = from; i < to; i++) {
        lead += isLatin(text[i]) && !fromLatin.containsKey(text[i]) ? 1 : 0;
        lead -= isOther(text[i]) && !toLatin.containsKey(text[i]) ? 1 : 0;
      }
      return lead;
    }
  }

  /**
   * The text as it looks, if it has words wholly of lookalikes beside unmistakable letters of only
   * the other script. Otherwise it is returned as it is. That is only a second reading, since the
   * first word may be meant in "HP Россия".
   */
  public static String inOneScript(String text) {
    boolean latin = false;
    char sample = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      sample = isOther(c) ? c : sample;
      latin = latin || isLatin(c);
    }
    if (!latin || sample == 0) {
      return text;
    }
    char[] folded = text.toCharArray();
    foldNeighbours(folded, alphabetsOf(sample));
    return new String(folded);
  }

  private static Alphabets alphabetsOf(char other) {
    return UScript.getScript(other) == UScript.GREEK ? Tables.GREEK : Tables.CYRILLIC;
  }

  /** A text in which no word mixes scripts stays as it is, as "HP Россия" does. */
  static String fold(String text) {
    char[] folded = null;
    int latin = 0;
    int other = 0;
    char sample = 0;
    Alphabets alphabets = null;
    for (int i = 0; i <= text.length(); i++) {
      char c = i < text.length() ? text.charAt(i) : ' ';
      if (isLatin(c)) {
        latin++;
      } else if (isOther(c)) {
        other++;
        sample = c;
      } else {
        if (latin > 0 && other > 0) {
          folded = folded == null ? text.toCharArray() : folded;
          alphabets = alphabetsOf(sample);
          foldWord(folded, i - latin - other, i, latin - other, alphabets);
        }
        latin = 0;
        other = 0;
      }
    }
    if (folded == null) {
      return text;
    }
    foldNeighbours(folded, alphabets);
    return new String(folded);
  }

  /**
   * Beside a mixed word, one that is wholly of lookalikes was typed the same way. It takes the
   * other script, if all unmistakable letters of the text are of that one.
   */
  private static void foldNeighbours(char[] text, Alphabets alphabets) {
    boolean latin = false;
    boolean other = false;
    for (int i = 0; i < text.length; i++) {
      int lead = alphabets.latinLead(text, i, i + 1);
      latin |= lead > 0;
      other |= lead < 0;
    }
    if (latin != other) {
      foldWord(text, 0, text.length, 0, alphabets);
    }
  }

  /** The word's unmistakable letters decide, or else those around it, or else its majority. */
  private static void foldWord(char[] text, int from, int to, int majority, Alphabets alphabets) {
    int lead = alphabets.latinLead(text, from, to);
    if (lead == 0) {
      lead =
          alphabets.latinLead(text, Math.max(0, from - REACH), Math.min(text.length, to + REACH));
    }
    Map<Character, Character> twins =
        (lead == 0 ? majority : lead) > 0 ? alphabets.toLatin : alphabets.fromLatin;
    for (int i = from; i < to; i++) {
      text[i] = twins.getOrDefault(text[i], text[i]);
    }
  }

  private static boolean isLatin(char c) {
    return c <= 'ÿ' && UCharacter.isLetter(c);
  }

  private static boolean isOther(char c) {
    return c >= FIRST_GREEK && c < END_OF_CYRILLIC && UCharacter.isLetter(c);
  }
}
