package coref.tools.corpus.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A word and the other ways to write it: nicknames, abbreviations and transliterations.
 *
 * @param spellings in Latin letters, the usual one first
 * @param script in the word's own script, or empty
 */
public record WordSpellings(List<String> spellings, String script) {
  public static final WordSpellings NONE = of("");

  public static WordSpellings of(String spelling) {
    return new WordSpellings(List.of(spelling), "");
  }

  /** Reads {@code usual/other=script, ...}, where {@code _} is the empty word. */
  static List<WordSpellings> list(String text) {
    return Arrays.stream(text.trim().split(", ")).map(WordSpellings::parse).toList();
  }

  static WordSpellings parse(String text) {
    String[] sides = text.replace("_", "").split("=", -1);
    return new WordSpellings(List.of(sides[0].split("/", -1)), sides.length > 1 ? sides[1] : "");
  }

  public String usual() {
    return spellings.get(0);
  }

  public boolean isEmpty() {
    return usual().isEmpty();
  }

  /** One of the other spellings with this probability, if there are any. */
  public String spell(SeededRandom random, double otherwise) {
    return spellings.size() > 1 && random.chance(otherwise)
        ? spellings.get(random.nextBetween(1, spellings.size() - 1))
        : usual();
  }

  /** The two joined: their usual spellings together, and their last ones together. */
  WordSpellings plus(String separator, WordSpellings next) {
    String usual = usual() + separator + next.usual();
    return new WordSpellings(
        spellings.size() + next.spellings.size() == 2
            ? List.of(usual)
            : List.of(usual, last() + separator + next.last()),
        script.isEmpty() && next.script.isEmpty() ? "" : script + separator + next.script);
  }

  private String last() {
    return spellings.get(spellings.size() - 1);
  }

  /** With the first of these endings that fits, each {@code from/to}, changed in every spelling. */
  WordSpellings inflect(List<WordSpellings> endings) {
    List<String> changed = new ArrayList<>(spellings.size());
    spellings.forEach(spelling -> changed.add(inflect(spelling, endings)));
    return new WordSpellings(changed, inflect(script, endings));
  }

  private static String inflect(String text, List<WordSpellings> endings) {
    for (WordSpellings ending : endings) {
      if (text.endsWith(ending.usual())) {
        return text.substring(0, text.length() - ending.usual().length()) + ending.last();
      }
    }
    return text;
  }
}
