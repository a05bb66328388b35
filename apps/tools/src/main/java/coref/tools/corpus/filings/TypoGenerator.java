package coref.tools.corpus.filings;

import coref.tools.corpus.world.SeededRandom;
import java.time.LocalDate;

/** The mistakes of typists and scanners. */
public final class TypoGenerator {
  private static final String KEYBOARD = "qwertyuiopasdfghjklzxcvbnm";

  private TypoGenerator() {}

  /** With this probability, one letter is dropped, doubled, swapped or mistyped. */
  public static String typo(String text, SeededRandom random, double probability) {
    if (text.length() < 5 || !random.chance(probability)) {
      return text;
    }
    StringBuilder typed = new StringBuilder(text);
    int at = random.nextBetween(1, text.length() - 2);
    char letter = text.charAt(at);
    int key = KEYBOARD.indexOf(letter);
    switch (random.nextBelow(key < 0 ? 3 : 5)) {
      case 0 -> typed.deleteCharAt(at);
      case 1 -> typed.insert(at, letter);
      case 2 -> typed.deleteCharAt(at).insert(at + 1, letter);
      default -> typed.setCharAt(at, KEYBOARD.charAt(key == 0 ? 1 : key - 1));
    }
    return typed.toString();
  }

  /** Now and then a date has its day and month swapped, is a year out, or is a form's default. */
  static LocalDate date(LocalDate date, SeededRandom random) {
    if (!random.chance(0.03)) {
      return date;
    }
    return switch (random.nextBelow(4)) {
      case 0 -> date.plusYears(random.chance(0.5) ? 1 : -1);
      case 1 -> date.withDayOfYear(1);
      case 2 -> LocalDate.of(1900, 1, 1);
      default ->
          date.getDayOfMonth() <= 12
              ? LocalDate.of(date.getYear(), date.getDayOfMonth(), date.getMonthValue())
              : date.minusDays(10);
    };
  }
}
