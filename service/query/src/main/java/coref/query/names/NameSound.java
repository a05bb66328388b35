package coref.query.names;

import coref.model.features.NameWords;
import coref.model.text.Romanization;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a whole name or a pair of its words sounds, by their {@link ConsonantCode}, whatever their
 * abbreviations and romanization. It is the same with the family name in front or behind. That of a
 * whole name is also the same wherever its spaces are, and so is much commoner.
 *
 * @param consonants alike for "Mohammed Al-Khatib" and the Arabic script's "mhmd al khtyb"
 * @param syllables also tells where the vowels are, and so divides the names of the same consonants
 */
public record NameSound(String consonants, String syllables) {
  /** Of one name or pair. Only words with many ambiguous letters have more. */
  private static final int MAX_READINGS = 16;

  /** "Abdelrahman" and "Abdurrahman" may be filed as "Abd al-Rahman". */
  private static final Pattern SERVANT_OF = Pattern.compile("abd[aeiou]+l?(\\w{3,})");

  /**
   * With its particles, and also without them. A name with digits also has one as it is written.
   *
   * @param sought whether it is a query's, which has rarer readings too
   */
  public static Set<NameSound> ofWhole(SearchName name, boolean sought) {
    List<String> all = new ArrayList<>();
    List<String> bare = new ArrayList<>();
    StringBuilder numbered = new StringBuilder();
    List<String> words = name.words();
    for (int i = 0; i < words.size(); i++) {
      String word = words.get(i);
      if (name.majorWords().contains(word)) {
        all.add(NameWords.writtenOut(word));
        numbered.append(word);
        if (!NameWords.isParticle(word)) {
          bare.add(NameWords.writtenOut(word));
        }
      } else if (isLetter(words, i) && (isLetter(words, i - 1) || isLetter(words, i + 1))) {
        // "A.B.C." may be written "ABC".
        all.add(
            isLetter(words, i - 1) && !all.isEmpty() ? all.remove(all.size() - 1) + word : word);
        numbered.append(word);
      } else if (hasDigit(words, i) && !hasDigit(words, i - 1) && !hasDigit(words, i + 1)) {
        numbered.append(word); // "7 Eleven" may be written "7Eleven", but "9-11" is not 911.
      } else if (i == 0 && word.length() == 2 && hasDigit(words, 1)) {
        numbered.append(word); // In "AB 12" it is no legal form.
      }
    }
    Set<NameSound> sounds = new LinkedHashSet<>();
    // The rarer readings of several words are left to their pairs.
    add(all, sought && all.size() == 1, sounds);
    if (!bare.equals(all)) {
      add(bare, sought && bare.size() == 1, sounds);
    }
    if (WordNormalizer.hasDigit(numbered.toString())) {
      add(List.of(numbered.toString()), false, sounds);
    }
    if (sought && all.size() > 1) {
      add(List.of(String.join("", all)), false, sounds);
    }
    return sounds;
  }

  /** None if a word has other characters than Latin letters and digits. */
  public static Set<NameSound> ofPair(String one, String two, boolean sought) {
    Set<NameSound> sounds = new LinkedHashSet<>();
    if (ConsonantCode.canRead(one) && ConsonantCode.canRead(two)) {
      List<String> seconds = ConsonantCode.readings(NameWords.writtenOut(two), sought);
      for (String first : ConsonantCode.readings(NameWords.writtenOut(one), sought)) {
        for (int i = 0; i < seconds.size() && sounds.size() < MAX_READINGS; i++) {
          String second = seconds.get(i);
          addIfNew(
              inOrder(ConsonantCode.withoutVowels(first), ConsonantCode.withoutVowels(second)),
              inOrder(first, second),
              sounds);
        }
      }
    }
    return sounds;
  }

  private static String inOrder(String one, String two) {
    return one.compareTo(two) < 0 ? one + " " + two : two + " " + one;
  }

  private static void addIfNew(String consonants, String syllables, Set<NameSound> sounds) {
    for (NameSound known : sounds) {
      if (known.consonants.equals(consonants)) {
        return;
      }
    }
    sounds.add(new NameSound(consonants, syllables));
  }

  /**
   * What an Arabic name may have in place of this word: the word without a part that is as often
   * written apart, or with the part that stands before it.
   */
  public static List<String> otherDivisions(String word, List<String> words) {
    List<String> others = new ArrayList<>(0);
    Matcher servant = SERVANT_OF.matcher(word);
    String bare = servant.matches() ? servant.group(1) : Romanization.withoutArticle(word);
    if (!bare.equals(word)) {
      others.add(bare);
    }
    int from = words.indexOf(word);
    for (String joined = word; from > 0 && isPrefix(words.get(from - 1)); ) {
      joined = words.get(--from) + joined;
      others.add(joined);
    }
    return others;
  }

  /** Whether the word may be, or have, one of the parts that {@link #otherDivisions} moves. */
  public static boolean beginsWithPrefix(String word) {
    return word.startsWith("al") || word.startsWith("el") || word.startsWith("abd");
  }

  private static boolean isPrefix(String word) {
    return word.equals("al") || word.equals("el") || (word.startsWith("abd") && word.length() < 7);
  }

  /** Equal for the words that sound alike, and for many others. */
  public static int hashOf(String word) {
    return ConsonantCode.steadyHash(NameWords.writtenOut(word));
  }

  private static boolean isLetter(List<String> words, int at) {
    return at >= 0 && at < words.size() && words.get(at).length() == 1;
  }

  private static boolean hasDigit(List<String> words, int at) {
    return at >= 0 && at < words.size() && WordNormalizer.hasDigit(words.get(at));
  }

  private static void add(List<String> words, boolean sought, Set<NameSound> sounds) {
    List<String> readings = List.of("");
    for (String word : words) {
      if (!ConsonantCode.canRead(word)) {
        return;
      }
      List<String> longer = new ArrayList<>(readings.size());
      for (String next : ConsonantCode.readings(word, sought)) {
        for (int i = 0; i < readings.size() && longer.size() < MAX_READINGS; i++) {
          longer.add(readings.get(i) + next);
        }
      }
      readings = longer;
    }
    for (String reading : words.isEmpty() ? List.<String>of() : readings) {
      String code = ConsonantCode.consonants(reading);
      boolean endsInAffricate = code.startsWith("k") && code.endsWith("t");
      String ring = asRing(endsInAffricate ? code.substring(0, code.length() - 1) : code);
      addIfNew(ring, asRing(reading), sounds);
    }
  }

  /** Without repeated letters, and rotated to where it sorts first. */
  private static String asRing(String text) {
    StringBuilder once = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c <= '9' || c != text.charAt(i + 1 == text.length() ? 0 : i + 1)) {
        once.append(c);
      }
    }
    int length = once.length();
    String twice = once.append(once).toString();
    int first = 0;
    for (int start = 1; start < length; start++) {
      int same = 0;
      while (same < length - 1 && twice.charAt(start + same) == twice.charAt(first + same)) {
        same++;
      }
      first = twice.charAt(start + same) < twice.charAt(first + same) ? start : first;
    }
    return length == 0 && !text.isEmpty()
        ? text.substring(0, 1)
        : twice.substring(first, first + length);
  }
}
