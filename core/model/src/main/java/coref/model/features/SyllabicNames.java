package coref.model.features;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Transliterator;
import coref.model.text.Transliteration;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads names in Chinese characters or in Hangul, where each character is a syllable. */
public final class SyllabicNames {
  /** Every code of {@link #characters} is less than this. */
  public static final int CODES = 28 * 28 * 28;

  private static final int MAX_PERSON_LENGTH = 12;
  private static final Pattern SEPARATORS = Pattern.compile("[ ,、]+");
  private static final Map<String, String> FAMILY_NAMES = WordList.labelled("family-names.txt");
  private static final Set<String> ROMANIZED_FAMILY_NAMES = Set.copyOf(FAMILY_NAMES.values());
  private static final Pattern TWO_SYLLABLES = Pattern.compile(" [A-Z][a-z]{0,5}-[a-z]{1,6}");
  private static final Map<String, String> VARIANTS = WordList.synonyms("character-variants.txt");
  private static final Map<String, List<String>> READINGS =
      WordList.lines("character-readings.txt").stream()
          .collect(Collectors.toMap(line -> line.get(0), line -> line.subList(1, line.size())));
  private static final int MAX_READING =
      READINGS.values().stream().mapToInt(List::size).max().orElseThrow();
  private static final Map<Integer, Integer> SIMPLIFIED = new ConcurrentHashMap<>();

  private SyllabicNames() {}

  private static final class Simplifier {
    static final Transliterator RULES = Transliterator.getInstance("Traditional-Simplified");
  }

  static boolean hasSyllables(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= 0x1100 && Transliteration.isSyllable(text.codePointAt(i))) {
        return true;
      }
    }
    return false;
  }

  static boolean isRomanizedFamilyName(String word) {
    return ROMANIZED_FAMILY_NAMES.contains(word);
  }

  /** Whether it is written as "Kim Min-jun" is: a listed family name, and then two syllables. */
  static boolean isRomanizedFamilyFirst(String text, String firstWord) {
    int hyphen = text.indexOf('-');
    return hyphen > firstWord.length()
        && ROMANIZED_FAMILY_NAMES.contains(firstWord)
        && TWO_SYLLABLES.matcher(text.substring(firstWord.length())).matches();
  }

  /** A person's given name and family name, as one word each. Null if it is no such name. */
  static List<String> givenFirst(String text) {
    return givenFirst(text, UnaryOperator.identity());
  }

  /** The same, with the given name in another reading. */
  static List<String> givenFirst(String text, UnaryOperator<String> reading) {
    if (text.length() > 3 * MAX_PERSON_LENGTH || !hasSyllables(text)) {
      return null;
    }
    String[] parts = SEPARATORS.split(Transliteration.normalize(text).strip(), 0);
    String all = String.join("", parts);
    int length = all.codePointCount(0, all.length());
    if (length < 2 || !all.codePoints().allMatch(Transliteration::isSyllable)) {
      return null;
    }
    if (parts.length != 2) {
      // Four characters are two and two, in China and in Japan.
      int two = all.offsetByCodePoints(0, 2);
      boolean compound =
          length > 2
              && (FAMILY_NAMES.containsKey(simplified(all.substring(0, two)))
                  || (length > 3 && isHan(all.codePointAt(0))));
      int given = compound ? two : all.offsetByCodePoints(0, 1);
      parts = new String[] {all.substring(0, given), all.substring(given)};
    } else if (parts[0].length() == 2 && parts[1].length() == 1) {
      boolean compound = FAMILY_NAMES.containsKey(simplified(parts[0]));
      parts = compound ? parts : new String[] {parts[1], parts[0]};
    }
    String family = FAMILY_NAMES.get(simplified(parts[0]));
    List<String> words =
        WordNormalizer.of(
            WordNormalizer.joined(reading.apply(parts[1]))
                + " "
                + (family == null ? WordNormalizer.joined(parts[0]) : family),
            2);
    return words.isEmpty() ? null : words;
  }

  /**
   * For each word, a code of the Chinese characters or Hangul of the text that it spells, or 0 if
   * there are none. Dozens of characters have the same spelling, and each makes another name. A
   * traditional character has the code of its simplified form. Empty if the text has no such
   * characters.
   */
  static List<Integer> characters(List<String> words, String text) {
    if (!hasSyllables(text)) {
      return List.of();
    }
    int[] unused = syllablesIn(text).limit(2 * ParsedName.MAX_WORDS).toArray();
    List<Integer> codes = new ArrayList<>();
    for (int w = 0; w < words.size() && unused.length > 0; w++) {
      int code = 0;
      // From the end for a person's given name, which may sound as the family name before it does.
      boolean fromEnd = w == 0 && words.size() == 2;
      for (int i = 0; i < unused.length && code == 0; i++) {
        code = take(words.get(w), unused, fromEnd ? unused.length - 1 - i : i);
      }
      codes.add(code);
    }
    return codes;
  }

  /**
   * The text with letters in place of the characters that ICU would misread, as it does the first
   * of 重庆, Chongqing. Spaces and punctuation between the characters make no difference.
   */
  static String withUsualReadings(String text) {
    if (!hasSyllables(text)) {
      return text;
    }
    int[] all = Transliteration.normalize(text).codePoints().toArray();
    int[] places =
        IntStream.range(0, all.length).filter(i -> Transliteration.isSyllable(all[i])).toArray();
    int[] simple = Arrays.stream(places).map(i -> simplified(all[i])).toArray();
    Map<Integer, String> readings = new HashMap<>();
    for (int at = 0; at < simple.length; ) {
      List<String> word = listedReading(simple, at);
      for (int i = 0; i < word.size(); i++) {
        readings.put(places[at + i], " " + word.get(i) + " ");
      }
      at += Math.max(1, word.size());
    }
    return readings.isEmpty()
        ? text
        : IntStream.range(0, all.length)
            .mapToObj(i -> readings.getOrDefault(i, Character.toString(all[i])))
            .collect(Collectors.joining());
  }

  /** The syllables of the longest listed word that begins here. Empty if none does. */
  private static List<String> listedReading(int[] characters, int at) {
    for (int length = Math.min(MAX_READING, characters.length - at); length > 0; length--) {
      List<String> word = READINGS.get(new String(characters, at, length));
      if (word != null) {
        return word;
      }
    }
    return List.of();
  }

  /** The text with each run of characters as one word, so that no syllable passes for initials. */
  static String withSyllablesJoined(String text, UnaryOperator<String> reading) {
    StringBuilder joined = new StringBuilder();
    int[] all = Transliteration.normalize(text).codePoints().toArray();
    for (int from = 0, to; from < all.length; from = to) {
      to = from + 1;
      if (!Transliteration.isSyllable(all[from])) {
        joined.appendCodePoint(all[from]);
        continue;
      }
      while (to < all.length
          && (Transliteration.isSyllable(all[to]) || !UCharacter.isLetterOrDigit(all[to]))) {
        to++;
      }
      String run = reading.apply(new String(all, from, to - from));
      joined.append(' ').append(WordNormalizer.allJoined(run)).append(' ');
    }
    return joined.toString();
  }

  /** The Chinese characters, simplified, and the Hangul of a text. */
  static String allCharacters(String text) {
    int[] all = syllablesIn(text).map(SyllabicNames::simplified).toArray();
    return new String(all, 0, all.length);
  }

  private static IntStream syllablesIn(String text) {
    return Transliteration.normalize(text).codePoints().filter(Transliteration::isSyllable);
  }

  /** If the characters from here on spell the word, clears them and returns their code. Else 0. */
  private static int take(String word, int[] unused, int from) {
    long code = 0;
    int to = from;
    for (int at = 0; at < word.length(); to++) {
      String syllable =
          to == unused.length || unused[to] == 0 ? "" : Transliteration.of(unused[to]).strip();
      if (syllable.isEmpty() || !word.startsWith(syllable, at)) {
        return 0;
      }
      at += syllable.length();
      code = code * 31 + (isHan(unused[to]) ? simplified(unused[to]) : unused[to]);
    }
    Arrays.fill(unused, from, to, 0);
    return 1 + Math.floorMod(code, CODES - 1);
  }

  private static boolean isHan(int c) {
    return UScript.getScript(c) == UScript.HAN;
  }

  /** The text with each Chinese character in its simplified form. */
  public static String simplified(String text) {
    StringBuilder simple = new StringBuilder();
    text.codePoints().forEach(c -> simple.appendCodePoint(isHan(c) ? simplified(c) : c));
    return simple.toString();
  }

  private static int simplified(int character) {
    return SIMPLIFIED.computeIfAbsent(character, SyllabicNames::simplify);
  }

  private static synchronized int simplify(int character) {
    String text = Character.toString(character);
    return Simplifier.RULES.transliterate(VARIANTS.getOrDefault(text, text)).codePointAt(0);
  }
}
