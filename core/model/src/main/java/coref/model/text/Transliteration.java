package coref.model.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Spells any script in Latin letters, for the model and for search. ICU is asked about one
 * character at a time, or about two where a letter depends on the one before, so that its answers
 * can be remembered: a whole word takes it a tenth of a millisecond. ICU's tables, unlike the
 * JVM's, are the same wherever this runs.
 */
public final class Transliteration {
  private static final Map<Integer, String> SPELLINGS =
      // ICU would spell these as "t" and "s", which they seldom are in names.
      new ConcurrentHashMap<>(Map.of((int) 'ة', "a", (int) 'ש', "sh"));

  /** By two characters of one script. There are some 250,000 such pairs. */
  private static final Map<Integer, Continuation> PAIRS = new ConcurrentHashMap<>();

  private static final int FIRST_MARK = 0x300;
  private static final int FIRST_NON_LATIN = 0x370;
  private static final int FIRST_INDIC = 0x900;
  private static final int END_OF_NORTH_INDIC = 0xb00;
  private static final int END_OF_INDIC = 0xd80;
  private static final int VIRAMA_CLASS = 9;

  private static final String APOSTROPHES = "`´‘’‛′ʹʺʻʼʽʾʿ";

  /** Persian writes the second, a half-space, where others type a space. */
  private static final String INVISIBLE_SPACES = "\u200b\u200c";

  /** The spellings of the characters before the marks, which do not depend on their neighbours. */
  private static final String[] ACCENTED = new String[FIRST_MARK];

  /** As in Unicode's stream-safe format: no language puts more marks on one letter. */
  private static final int MAX_MARKS = 30;

  /** What a character does to the spelling so far: it replaces that ending by these letters. */
  private record Continuation(String ending, String letters) {}

  private Transliteration() {}

  /** Loading a transliterator takes a while, so each waits until a text needs it. */
  private static final class AccentTransliterator {
    static final Transliterator RULES = Transliterator.getInstance("Latin-ASCII");
  }

  private static final class ScriptTransliterator {
    // BGN spells Cyrillic as passports and filings do: "Zhukov", where Any-Latin gives "Zukov".
    static final Transliterator RULES = Transliterator.getInstance("Russian-Latin/BGN; Any-Latin");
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

  /** In lower case, and with one form for each character. */
  public static String normalize(String text) {
    return Normalizer2.getNFKCCasefoldInstance().normalize(withoutExcessMarks(text));
  }

  private static String normalizeAndSpell(String text) {
    String normal = normalize(Homoglyphs.fold(text));
    StringBuilder latin = new StringBuilder();
    int previous = ' ';
    for (int i = 0, c; i < normal.length(); i += Character.charCount(c)) {
      c = normal.codePointAt(i);
      if (c < 0x80) {
        latin.append((char) c);
        previous = c;
      } else if (!isOptionalMark(c)) {
        int letter = withoutOptionalMarks(c);
        append(previous, letter, latin);
        if (hasSilentVowel(previous, c, i + 1 < normal.length() ? normal.charAt(i + 1) : ' ')) {
          replaceEnding("a", "", latin);
        }
        previous = letter;
      }
    }
    return latin.toString();
  }

  private static void append(int previous, int c, StringBuilder latin) {
    if (c == 'ع' && !UCharacter.isLetter(previous)) {
      latin.append('a'); // It has no Latin letter, and a word that it begins is spelled by a vowel.
    } else if (blockOf(c) != 0 && blockOf(c) == blockOf(previous)) {
      Continuation next = PAIRS.computeIfAbsent(previous << 16 | c, Transliteration::continuation);
      replaceEnding(next.ending, next.letters, latin);
    } else {
      latin.append(of(c));
    }
  }

  private static void replaceEnding(String ending, String letters, StringBuilder latin) {
    int start = latin.length() - ending.length();
    if (start >= 0 && latin.indexOf(ending, start) == start) {
      latin.setLength(start);
    }
    latin.append(letters);
  }

  /**
   * A number for each script whose letters depend on their neighbours: Greek, Cyrillic, those of
   * India, Thai, and kana. 0 for the others.
   */
  private static int blockOf(int c) {
    if ((c >= 0x380 && c < 0x480) || (c >= FIRST_INDIC && c < 0xe80)) {
      return c >> 7;
    }
    return c > 0x3040 && c < 0x3100 ? 1 : 0;
  }

  /**
   * In the north of India a last consonant loses its "a", unless it ends a cluster: Rahul, Indra.
   */
  private static boolean hasSilentVowel(int previous, int c, int next) {
    int place = c & 0x7f; // These scripts have their consonants in the same places.
    return c >= FIRST_INDIC
        && c < END_OF_NORTH_INDIC
        && place >= 0x15
        && place <= 0x39
        && blockOf(previous) == blockOf(c)
        && UCharacter.getCombiningClass(previous) != VIRAMA_CLASS
        && !UCharacter.isUAlphabetic(next)
        && UCharacter.getCombiningClass(next) == 0;
  }

  /** Stress, the vowel points of Arabic and Hebrew, and the dot under an Indic consonant. */
  private static boolean isOptionalMark(int c) {
    return c < FIRST_INDIC
        ? UCharacter.getType(c) == UCharacterCategory.NON_SPACING_MARK
        : c < END_OF_NORTH_INDIC && (c & 0x7f) == 0x3c;
  }

  /** In other scripts a mark makes another letter, as in "й". */
  private static int withoutOptionalMarks(int c) {
    if ((c >= FIRST_NON_LATIN && c < 0x400) || (c >= 0x600 && c < 0x700) || c >> 8 == 0x1f) {
      String parts = Normalizer2.getNFDInstance().getDecomposition(c);
      return parts == null ? c : parts.charAt(0);
    }
    return c;
  }

  /**
   * Also with plain apostrophes and spaces. Normalizing sorts the marks of each letter, which takes
   * minutes for a megabyte of them.
   */
  public static CharSequence withoutExcessMarks(String text) {
    Normalizer2 rules = Normalizer2.getNFKCCasefoldInstance();
    StringBuilder kept = new StringBuilder(text.length());
    for (int i = 0, marks = 0, c; i < text.length(); i += Character.charCount(c)) {
      c = text.codePointAt(i);
      marks = rules.hasBoundaryBefore(c) ? 0 : marks + 1;
      if (APOSTROPHES.indexOf(c) >= 0) {
        kept.append('\'');
      } else if (INVISIBLE_SPACES.indexOf(c) >= 0) {
        kept.append(' ');
      } else if (marks <= MAX_MARKS) {
        kept.appendCodePoint(c);
      }
    }
    return kept;
  }

  /** Whether it has only characters from before the other scripts. */
  public static boolean isLatin(String text) {
    int all = 0;
    for (int i = 0; i < text.length(); i++) {
      all |= FIRST_NON_LATIN - 1 - text.charAt(i);
    }
    return all >= 0;
  }

  /** Whether it begins in the Arabic script. */
  public static boolean isArabic(String text) {
    return !text.isEmpty()
        && text.charAt(0) >= FIRST_NON_LATIN
        && UScript.getScript(text.charAt(0)) == UScript.ARABIC;
  }

  /** By ICU's tables: the JVM's own differ from one version to the next. */
  public static boolean isLowerCase(char c) {
    return c < 0x80 ? c >= 'a' && c <= 'z' : UCharacter.isULowercase(c);
  }

  public static boolean isUpperCase(char c) {
    return c < 0x80 ? c >= 'A' && c <= 'Z' : UCharacter.isUUppercase(c);
  }

  /** Whether this is a script of syllables, written without spaces and family name first. */
  public static boolean isSyllable(int codePoint) {
    if (codePoint < FIRST_NON_LATIN) {
      return false;
    }
    int script = UScript.getScript(codePoint);
    return script == UScript.HAN || script == UScript.HANGUL;
  }

  /** The spelling of a character that stands alone. */
  public static String of(int codePoint) {
    return SPELLINGS.computeIfAbsent(codePoint, Transliteration::spell);
  }

  private static String spell(int codePoint) {
    String original = Character.toString(codePoint);
    String latin = transliterate(original);
    if (!isPartOfWord(codePoint)) {
      // An unknown sign still parts two words.
      return latin.equals(original) ? " " : latin.replaceAll("[^\\x00-\\x7f]", "");
    }
    if (latin.equals(original) && codePoint >= FIRST_NON_LATIN && UCharacter.isLetter(codePoint)) {
      // No spelling is known. The letter's number keeps different names different.
      return Integer.toString(codePoint, 36);
    }
    return isSyllable(codePoint) ? " " + letters(latin) + " " : letters(latin);
  }

  private static boolean isPartOfWord(int c) {
    int type = UCharacter.getType(c);
    return UCharacter.isLetterOrDigit(c)
        || type == UCharacterCategory.NON_SPACING_MARK
        || type == UCharacterCategory.COMBINING_SPACING_MARK;
  }

  private static Continuation continuation(int pair) {
    char previous = (char) (pair >>> 16);
    char c = (char) pair;
    String latin = transliterate("" + previous + c);
    if (!isPartOfWord(previous) || !isPartOfWord(c) || latin.indexOf(c) >= 0) {
      return new Continuation("", of(c));
    }
    String before = letters(transliterate("" + previous));
    String both = letters(latin);
    int same = 0;
    while (same < Math.min(before.length(), both.length())
        && before.charAt(same) == both.charAt(same)) {
      same++;
    }
    return new Continuation(before.substring(same), both.substring(same));
  }

  private static String letters(String latin) {
    return latin.replaceAll("[^a-zA-Z0-9]", "");
  }

  private static synchronized String transliterate(String text) {
    char first = text.charAt(0);
    String latin = first < FIRST_NON_LATIN ? text : ScriptTransliterator.RULES.transliterate(text);
    if (first >= FIRST_INDIC && first < END_OF_INDIC) {
      // ICU follows scholars, and people write Sharma, Chandra and Krishna.
      latin = latin.replace("c", "ch").replaceAll("[śṣ]", "sh").replace("r̥", "ri");
      latin = latin.replace('ṁ', 'n');
    }
    return AccentTransliterator.RULES.transliterate(latin);
  }
}
