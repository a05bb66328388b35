package coref.model.text;

/** Removes the differences between the ways in which one name is written in Latin letters. */
public final class Romanization {
  /** Stands for any run of vowels. */
  private static final char VOWEL = 'a';

  /** In pairs: letters, and what they become. A longer group comes before its own beginning. */
  private static final String[] GROUPS = {
    "shch", "c", "tsch", "c", "sch", "c", "tch", "c", "dzh", "c", "dj", "c", "zh", "c", "ch", "c",
    "sh", "c", "kh", "h", "gh", "k", "ph", "f", "th", "t", "dh", "t", "ts", "s", "tz", "s", "x",
    "ks"
  };

  /** Of the groups. At most places in a word, this shows that none begins. */
  private static final String SECOND_LETTERS = "hscjz";

  /** For a to z. Voiced and unvoiced consonants are one, as in Korean and Chinese. */
  private static final String LETTERS = "apktafkhacklmnapkrstaffsas";

  /**
   * In pairs, in the order of use: what Wade-Giles and pinyin, or two systems for Korean, write
   * differently, and one spelling for both. Aspiration is seldom marked, and so is dropped.
   */
  private static final String[] SYLLABLES = {
    "hh", "h", "hs", "x", "ts", "z", "tz", "z", "ch", "j", "zh", "j", "q", "j", "c", "z", "k", "g",
    "t", "d", "p", "b", "ien", "ian", "ung", "ong", "ih", "i", "eh", "e"
  };

  /** Letters that a word has in any of those systems, or in none. */
  public static final String STEADY_CONSONANTS = "flmnrvwy";

  private Romanization() {}

  /** Whether two syllables are a word in another system: Chih-ming and Zhiming. */
  public static boolean areSyllablesOf(String first, String second, String word) {
    int excess = first.length() + second.length() - word.length();
    if (excess < -1 || excess > 3 || first.length() == 1 || second.length() == 1) {
      return false;
    }
    char last = second.charAt(second.length() - 1);
    return (last == 'h' || last == word.charAt(word.length() - 1))
        && respell(first + second).equals(respell(word));
  }

  private static String respell(String word) {
    for (int i = 0; i < SYLLABLES.length; i += 2) {
      word = word.replace(SYLLABLES[i], SYLLABLES[i + 1]);
    }
    return word;
  }

  /** Alike for Cho and Jo, Gaddafi and Qadhafi, Yevgeniy and Evgeny. Never empty. */
  public static String fold(String word) {
    StringBuilder folded = new StringBuilder(word.length());
    for (int at = 0; at < word.length(); ) {
      char letter = word.charAt(at);
      int group = groupAt(word, at);
      if (group < GROUPS.length) {
        for (int i = 0; i < GROUPS[group + 1].length(); i++) {
          append(GROUPS[group + 1].charAt(i), folded);
        }
        at += GROUPS[group].length();
      } else {
        // "W" before a vowel is "v" (Wladimir), and otherwise a vowel itself (Fawzi).
        boolean vowel = letter == 'w' && !(at + 1 < word.length() && isVowel(word.charAt(at + 1)));
        append(
            WordNormalizer.isDigit(letter) ? letter : vowel ? VOWEL : LETTERS.charAt(letter - 'a'),
            folded);
        at++;
      }
    }
    int last = folded.length() - 1;
    return last > 1 && folded.charAt(last) == 'h' ? folded.substring(0, last) : folded.toString();
  }

  /** The index of the group that begins here, or else the number of all. */
  private static int groupAt(String word, int at) {
    char letter = word.charAt(at);
    boolean possible = at + 1 < word.length() && SECOND_LETTERS.indexOf(word.charAt(at + 1)) >= 0;
    int group = possible || letter == 'x' ? 0 : GROUPS.length;
    while (group < GROUPS.length
        && (GROUPS[group].charAt(0) != letter || !word.startsWith(GROUPS[group], at))) {
      group += 2;
    }
    return group;
  }

  private static void append(char sound, StringBuilder folded) {
    if (folded.isEmpty()
        || folded.charAt(folded.length() - 1) != sound
        || WordNormalizer.isDigit(sound)) {
      folded.append(sound);
    }
  }

  /**
   * Whether it is written without vowels, as words from the Arabic and Hebrew scripts mostly are.
   */
  public static boolean lacksVowels(String word) {
    for (int i = 1; i < word.length(); i++) {
      if (isVowel(word.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  /** The word as if "ae", "oe", "ue" and "aa" stood for ä, ö, ü and å: Muller for Mueller. */
  public static String withoutUmlauts(String word) {
    return word.replace("ae", "a").replace("oe", "o").replace("ue", "u").replace("aa", "a");
  }

  /** The text as a passport spells its umlauts: Mueller for Müller. */
  public static String withUmlautsSpelled(String text) {
    return Transliteration.normalize(text)
        .replace("ä", "ae")
        .replace("ö", "oe")
        .replace("ø", "oe")
        .replace("ü", "ue")
        .replace("å", "aa");
  }

  /** The word without an Arabic article that is joined to it: Hassan for Alhassan. */
  public static String withoutArticle(String word) {
    return word.length() > 4
            && word.charAt(1) == 'l'
            && (word.charAt(0) == 'a' || word.charAt(0) == 'e')
        ? word.substring(2)
        : word;
  }

  private static boolean isVowel(char letter) {
    return "aeiou".indexOf(letter) >= 0;
  }
}
