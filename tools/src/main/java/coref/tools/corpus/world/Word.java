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
public record Word(List<String> spellings, String script) {
  public static final Word NONE = of("");

  public static Word of(String spelling) {
    return new Word(List.of(spelling), "");
  }

  /** Reads {@code usual/other=script, ...}, where {@code _} is the empty word. */
  static List<Word> list(String text) {
    return Arrays.stream(text.trim().split(", ")).map(Word::parse).toList();
  }

  static Word parse(String text) {
    String[] sides = text.replace("_", "").split("=", -1);
    return new Word(List.of(sides[0].split("/", -1)), sides.length > 1 ? sides[1] : "");
  }

  public String usual() {
    return spellings.get(0);
  }

  public boolean isEmpty() {
    return usual().isEmpty();
  }

  /** One of the other spellings with this probability, if there are any. */
  public String spell(Dice dice, double otherwise) {
    return spellings.size() > 1 && dice.chance(otherwise)
        ? spellings.get(dice.between(1, spellings.size() - 1))
        : usual();
  }

  /** The two joined: their usual spellings together, and their last ones together. */
  Word plus(String separator, Word next) {
    String usual = usual() + separator + next.usual();
    return new Word(
        spellings.size() + next.spellings.size() == 2
            ? List.of(usual)
            : List.of(usual, last() + separator + next.last()),
        script.isEmpty() && next.script.isEmpty() ? "" : script + separator + next.script);
  }

  private String last() {
    return spellings.get(spellings.size() - 1);
  }

  /** With the first of these endings that fits, each {@code from/to}, changed in every spelling. */
  Word inflect(List<Word> endings) {
    List<String> changed = new ArrayList<>(spellings.size());
    spellings.forEach(spelling -> changed.add(inflect(spelling, endings)));
    return new Word(changed, inflect(script, endings));
  }

  private static String inflect(String text, List<Word> endings) {
    for (Word ending : endings) {
      if (text.endsWith(ending.usual())) {
        return text.substring(0, text.length() - ending.usual().length()) + ending.last();
      }
    }
    return text;
  }
}
