package coref.query.names;

import coref.model.text.Romanization;
import java.util.ArrayList;
import java.util.List;

/**
 * The phonetic code under which a word is indexed: only what all romanizations of it share. Of the
 * consonants, those are the classes p, t, l, r, m, n and k, which takes all sibilants and
 * gutturals, since "ch", "c" and "g" may be either. "V", "w" and "f" count as vowels, as in Walid
 * and Oualid. A letter that may or may not be a consonant, as "j" in Jamal and Jurij, gives the
 * word several readings, as in Daitch and Mokotoff's Soundex. {@link Phonemes} then tells the words
 * of one code apart.
 */
final class ConsonantCode {
  /** Stands for any run of vowels. */
  static final char VOWEL = 'a';

  /** For a to z. */
  private static final String CLASSES = "apktaakkakklmnapkrktaaakak";

  /** Further ambiguous letters of a word are read as the last of these is. */
  private static final int MAX_AMBIGUOUS = 3;

  private final String word;
  private final boolean sought;
  private int choices;
  private int ambiguous;

  private ConsonantCode(String word, boolean sought) {
    this.word = word;
    this.sought = sought;
  }

  /** Whether it has only the letters a to z and digits. No other word has a code. */
  static boolean canRead(String word) {
    for (int i = 0; i < word.length(); i++) {
      char c = word.charAt(i);
      if ((c < 'a' || c > 'z') && (c < '0' || c > '9')) {
        return false;
      }
    }
    return !word.isEmpty();
  }

  /**
   * The classes of its letters, the likeliest reading first.
   *
   * @param sought whether to add the rare readings, which would cost the index too many rows
   */
  static List<String> readings(String word, boolean sought) {
    ConsonantCode code = new ConsonantCode(word, sought);
    String first = code.read(0);
    if (code.ambiguous == 0) {
      return List.of(first);
    }
    List<String> readings = new ArrayList<>(List.of(first));
    for (int choices = 1; choices < 1 << Math.min(code.ambiguous, MAX_AMBIGUOUS); choices++) {
      String reading = code.read(choices);
      if (!readings.contains(reading)) {
        readings.add(reading);
      }
    }
    return readings;
  }

  /** Whether a search for the one word leads to the code of the other. */
  static boolean leadsTo(String sought, String stored) {
    List<String> codes = readings(stored, false);
    for (String reading : readings(sought, true)) {
      for (String code : codes) {
        if (consonants(reading).equals(consonants(code))) {
          return true;
        }
      }
    }
    return false;
  }

  /** A hash of the consonants that all readings have. Words of one code have the same. */
  static int steadyHash(String word) {
    int hash = 0;
    char last = 0;
    for (int i = 0; i < word.length(); i++) {
      char letter = word.charAt(i);
      char sound = letter == 'b' ? 'p' : letter;
      boolean steady =
          (sound >= 'l' && sound <= 'n')
              || sound == 'r'
              || letter == 'b'
              || (letter == 'p' && !word.startsWith("h", i + 1));
      if (steady && sound != last) {
        hash = 31 * hash + sound;
        last = sound;
      }
    }
    return hash;
  }

  static String withoutVowels(String reading) {
    return reading.replace(String.valueOf(VOWEL), "");
  }

  /** Also without repeats, so that it is the same wherever the spaces are. */
  static String consonants(String reading) {
    StringBuilder code = new StringBuilder(reading.length());
    for (int i = 0; i < reading.length(); i++) {
      char sound = reading.charAt(i);
      if (sound == 'k' && lastOf(code) == 't') {
        code.setLength(code.length() - 1);
      }
      if (sound != VOWEL && (sound != lastOf(code) || sound <= '9')) {
        code.append(sound);
      }
    }
    return code.toString();
  }

  private String read(int choices) {
    this.choices = choices;
    ambiguous = 0;
    StringBuilder sounds = new StringBuilder(word.length());
    boolean hidesVowels = word.length() > 2 && Romanization.lacksVowels(word) && isLessLikely();
    for (int at = 0; at < word.length(); at++) {
      char sound = classAt(at);
      if (hidesVowels && sound != 0 && at > 0 && lastOf(sounds) != VOWEL) {
        sounds.append(VOWEL);
      }
      // "Ts", "tch" and "dzh" are one sound.
      if (sound == 'k' && lastOf(sounds) == 't') {
        sounds.setLength(sounds.length() - 1);
      }
      if (sound != 0 && (sound != lastOf(sounds) || sound <= '9')) {
        sounds.append(sound);
      }
    }
    return sounds.toString();
  }

  /** Or 0 if the letter is silent. */
  private char classAt(int at) {
    char letter = word.charAt(at);
    char before = at > 0 ? word.charAt(at - 1) : ' ';
    char after = at + 1 < word.length() ? word.charAt(at + 1) : ' ';
    return switch (letter) {
      case 'j' -> before == 's' || before == 'z' || isLessLikely() != isVowel(after) ? 'k' : VOWEL;
      // Spanish writes Yamal for Jamal.
      case 'y' ->
          sought && isVowel(after) && (at == 0 || isVowel(before)) && isLessLikely() ? 'k' : VOWEL;
      case 'p' -> after == 'h' ? VOWEL : 'p';
      case 'h' -> classOfH(before, after == ' ');
      default -> letter <= '9' ? letter : CLASSES.charAt(letter - 'a');
    };
  }

  private char classOfH(char before, boolean last) {
    if ("cgkpsz".indexOf(before) >= 0) {
      return 0;
    }
    if (before == 't' || before == 'd') {
      // Turkish and Persian have Osman for Uthman.
      return (sought || !last) && isLessLikely() ? 'k' : 0;
    }
    return (last || before == 'b') == (sought && isLessLikely()) ? 'k' : 0;
  }

  /** Notes an ambiguous letter, and says which way this reading takes it. */
  private boolean isLessLikely() {
    return (choices >>> Math.min(ambiguous++, MAX_AMBIGUOUS - 1) & 1) == 1;
  }

  private static boolean isVowel(char letter) {
    return "aeiouy".indexOf(letter) >= 0;
  }

  private static char lastOf(StringBuilder text) {
    return text.isEmpty() ? 0 : text.charAt(text.length() - 1);
  }
}
